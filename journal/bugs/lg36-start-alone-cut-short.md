# LG36: a start alone that is cut short later takes records on one disk

**Found by** the model that fixed LG49, from a tester's lead. It was shown on real etcd under keepers in a test, and not on a whole cluster.

**How it showed.** The keepers stopped after a lone voter had removed the others, and before it had stopped the writes. A missing disk came back. The lone voter then acknowledged records that no other disk had.

**Cause.** With two logs, the gate planned an ordinary restart, which leaves out the preparations for a start alone.

**Fix.** If a starter is marked as alone, the best log starts alone, with all those preparations. A start alone also raises the term by 10,000. By argument, an absent disk could otherwise come back
with a later term and an older log, if it had been elected by members other than the one that started. No run has shown that case.

**Test.** `test_a_start_alone_that_was_cut_short_still_holds_the_writes` in `tests/ledger/test_voters.py`.

**Cost.** If the ledger stops within a second after a second voter has joined, that member copies it again.
