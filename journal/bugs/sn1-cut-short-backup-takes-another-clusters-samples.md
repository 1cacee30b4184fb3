# SN1: a first backup that is cut short takes another cluster's samples

**Found by** a model that tested the fix of [TB4](tb4-samples-enter-another-clusters-backup.md), from the code. The model that fixed the stores reproduced it.

**How it showed.** A first backup with no ledger failed after it had copied some samples. Another cluster with no ledger was then backed up to that folder, and added its own.

**Cause.** The authority, which shows whose folder it is, was saved only at the end of such a run.

**Fix.** It is saved before the first sample.

**Test.** `test_sn1_*` in `tests/cluster/test_backup_in_outages.py`.

**Cost.** One more write.
