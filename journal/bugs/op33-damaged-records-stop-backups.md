# OP33: one flipped bit in a backup's records made every later `backup` fail

**Found by** the second tester of the operator's tools, a model.

**How it showed.** Each run said that `ledger-format-1` is damaged, and added nothing.

**Cause.** That file alone said how far the records had been copied.

**Fix.** The checklist says so too. The records are copied again if the ledger holds that record, so no other ledger replaces them. With no such checklist, the error says what to do.

**Test.** `test_damaged_records_are_copied_again_only_from_a_ledger_that_has_them` in `tests/cluster/test_backup_faults.py`.

**Cost.** The checklist has a new field.
