# QC8: a backup with no sound `ledger-format-1` restores no ledger

**Found by** a model that damaged each file of a backup. `restore` gives the samples and the sealed files, but no record. A backup now has a spare of that file, and one from an earlier release has none.

**Cause.** Only that file lists the older records' files.

**Open.** Rebuild the list from the sealed files, whose chain of hashes can be checked.

**Test.** `test_qc8_*` in `tests/known/test_backups.py`.
