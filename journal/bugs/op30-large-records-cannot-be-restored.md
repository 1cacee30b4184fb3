# OP30: a sound backup of a large grid could not be restored

**Found by** the second tester of the operator's tools, a model.

**How it showed.** With records of 4,000 areas in a swing, which the tester synthesized, every `restore` failed with "message larger than max".

**Cause.** It wrote 64 records in a transaction, whatever their size.

**Fix.** A transaction also ends at `MAX_APPEND_BYTES`.

**Test.** `test_records_too_large_for_one_write_are_restored` in `tests/cluster/test_backup_faults.py`.

**Cost.** None.
