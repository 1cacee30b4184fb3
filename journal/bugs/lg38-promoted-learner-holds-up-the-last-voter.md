# LG38: a learner that was just promoted holds up the last voter

**Found by** the model that fixed LG49, from a tester's lead. It was shown on real etcd under keepers in a test, and not on a whole cluster.

**How it showed.** All members stop just after a learner's promotion, and the leader's disk is lost. The learner's copy is ahead of the third member's log. The keepers advised `ledger recover`, which would have lost what only that copy held.

**Cause.** A disk in mid-rejoin never starts, and the last voter may start only if it reaches that copy's end.

**Fix.** The last voter [borrows the entries](../start-gate.md#borrowed-entries) that it lacks, and then starts alone.

**What is left.** The keepers still wait for the operator if that voter is behind the start of the copy's log, or if the copy shows it as removed.

**Test.** `test_the_last_voter_takes_over_*` in `tests/ledger/test_lending.py`.

**Cost.** None beyond that of [CO17](co17-full-disk-is-always-chosen.md).
