# BK15: a restore skips records that were sealed since

**Found by** the model that tested backup and restore.

**How it showed.** If only the stores are lost and restored, records that the backup has, but that were sealed after it, are not put back.

**Cause.** The backup has them unsealed, and gives those only to a member's disk.

**Fix.** It is open. A restore could pack them into the segments that the surviving ledger names. It must check them against its chain, since they may be of an abandoned history.

**Test.** `test_bk15_*` in `tests/known/test_samples.py` is expected to fail.
