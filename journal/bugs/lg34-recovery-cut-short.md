# LG34: a recovery that is cut short can later start with no mark of its loss

**Found by** the model that fixed LG46, from a lead of the model that tested the second set of fixes to the ledger. It was shown on real etcd under keepers in a test, and not on a whole cluster.

**How it showed.** The keepers stopped during `ledger recover`, and a missing disk came back. The ledger started with 5 of 10 records, and was ready to use the other versions again.

**Cause.** The recovery had raised its disk's term, but not yet marked the head. That disk then ranked first in an ordinary restart.

**Fix.** The disk is marked as recovering until the head shows the loss. If it ranks first meanwhile, it finishes the recovery. The disk that came back is kept, and its keeper says that the ledger lacks records.

**Test.** `test_a_recovery_that_was_cut_short_marks_its_loss_when_a_disk_returns` in `tests/ledger/test_voters.py`.

**Cost.** One more small file in a recovery, and one more field in a keeper's report.
