# BK12: a backup copied no sample while the ledger or most stores were down

**Found by** the model that tested backup and restore.

**How it showed.** It exited with 1, and left the running stores' samples uncopied.

**Cause.** It stopped at the first list that it could not be sure of.

**Fix.** It copies what it can get, and fails afterwards. With no ledger, the backup keeps its earlier records.

**Test.** `test_bk12_*` in `tests/cluster/test_backup_faults.py`.

**Since then.** This fix led to TB4, TB5, TB7 and TB8, which are fixed too.
