# OP43: a repeated `backup` drops the alarms that the ledger has dropped

**Found by** the model that tested the operator's tools, as a lead. The model that fixed it showed it on a real ledger with a small allowance for old alarms.

**How it showed.** Each of 50 entries of the alarm log was backed up into one folder while the ledger still had it. A restore brought back only the last 15, although the manual says that `backup` deletes nothing.

**Cause.** Each run replaced the backup's alarm log with the ledger's, and the ledger drops its oldest bundles when they take over 1/128 of its quota.

**Fix.** A run keeps the bundles that only the backup has, and bundles the single entries that only the backup has (`with_dropped` in `ledger/events.py`). The format is the same.

**Test.** `test_op43_*` in `tests/cluster/test_backup.py`. It fails without the fix.

**Cost.** The backup's alarm log grows without a limit. A restore writes all of it, and the ledger drops the excess when it next makes a bundle. A run unpacks the ledger's bundles if entries have been bundled since the last run; that time was not measured.
