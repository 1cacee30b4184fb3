# TB5: the samples of a first backup with no ledger cannot be restored

**Found by** the model that tested the operator's tools after the fixes to 0.7.0.

**How it showed.** With no quorum, `backup` to a new folder exited with 1, and said that the samples had been copied. `restore`, on a machine with only a store, answered that the folder is not a backup.

**Cause.** `_copy_only_samples` in `cluster/backup.py` writes no `ledger-format-1`, and `restore` reads that first.

**Fix.** `restore` fills the stores from such a backup, if the target has a configuration. It then exits with 1, and says that the backup has no records.

**Test.** `test_tb5_*` in `tests/cluster/test_backup_in_outages.py`.
