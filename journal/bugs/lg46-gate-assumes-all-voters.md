# LG46: the start gate assumed that each disk has all members as voters

**Found by** the model that tested the second set of fixes to the ledger. It is in 0.5.0 too.

**How it showed.** An old disk from the time just after a restore elected itself, while the best log's etcd was slow to start, and 10 of 23 records got other content. With five members of which three voted, two that were behind did the same.

**Cause.** The gate took the quorum from the configuration's size. etcd takes it from the voters in its own log.

**Fix.** Each keeper reads from its log who votes, from the snapshot on, and reports the sets that have a small quorum. If the starters that are behind are a quorum of any set that they have, or pass through as they catch up,
the best log starts alone and the others rejoin. [The proof](../start-gate.md#fewer-voters) now covers changes of membership.

The script that found it then showed a stop of 60 s: an etcd that was killed just as it started alone was started again in place, with its old voters. It now goes back to the gate.

**Not taken.** Starting the best log first proves nothing, as its etcd may stall at any time. A long election timer on the others holds only while their keepers run. Always starting the best log alone would make a lone voter the usual case.

**Test.** `tests/ledger/test_voters.py`.

**Cost.** A keeper at the gate reads its log files once more, and its report has one more field, which 0.5.0 ignores. The check is made only if every starter's keeper gives that field, so it holds once the upgrade is complete.
In the cases above, all but one member copy the ledger again.
