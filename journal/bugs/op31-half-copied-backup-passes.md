# OP31: a half-copied backup passed for one of 0.5.0

**Found by** the second tester of the operator's tools, a model.

**How it showed.** A copy that lacked its checklist and ranges was restored with exit status 0, and a replay then gave a part as whole.

**Cause.** Backups of 0.5.0 have no checklist, and those made with `--held-only` have no ranges either.

**Fix.** The file of records says that the backup has a checklist. An `archive` folder with no `format-N` counts as damaged in a backup of any release.

**Test.** `test_a_backup_that_was_copied_only_in_part_is_not_restored_as_whole` in `tests/cluster/test_backup_faults.py`.

**Cost.** That file has a new field, which 0.5.0 ignores. A backup that has lost only its checklist is restored with exit status 1.
