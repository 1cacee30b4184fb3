# BK11: `backup --held-only` lacked an event that had just begun

**Found by** the model that tested backup and restore.

**How it showed.** It exited with 0 ten seconds into an event, and none of that event's samples could be restored.

**Cause.** Gateways ask for holds only every 30 s.

**Fix.** If a record of the last minute has a swing that is worth holding, the backup holds the last three minutes itself.

**Test.** `test_bk11_*` in `tests/cluster/test_backup_faults.py`.

**Cost.** A restored cluster keeps that hold, at the lowest rank.
