# QC8: a backup with no sound `ledger-format-1` restored no ledger

**Found by** a model that damaged each file of a backup. `restore` gave the samples and the sealed files, but no record. A backup now has a spare of that file, and one from an earlier release has none.

**Cause.** Only that file listed the older records' files.

**Fix.** `restore` rebuilds the list from the sealed files. It follows their chain of hashes back from the file with the latest window. The highest sequence would be the wrong start, since a history that an earlier restore left behind can be the longer one.
The newest records, the alarms and the reputations were only in the damaged file, and `restore` says so. If a sealed file is damaged too, nothing proves which files came before it, so those records answer 410.

**Test.** `test_qc8_*` in `tests/cluster/test_damaged_backups.py`.
