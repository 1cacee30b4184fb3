# BK13: an interrupted restore could not be run again

**Found by** the model that tested backup and restore.

**How it showed.** In a cluster that had revoked a key, it said that the member's folder may be newer than the backup.

**Cause.** It took the list of revoked keys, which it had written there itself, for data.

**Fix.** It passes over that file.

**Test.** `test_bk13_*` in `tests/cluster/test_backup_faults.py`.
