# ZT2: after a restore of `--held-only`, a flow becomes that of its held part

**Fixed.** A row keeps each path's count of looks, and a mean yields only to one of as many. The count is a further key in the row's map, so no stored format changed. A mean of 0.8.0 has no count, and yields only to a whole period's. The test is in `tests/cluster/test_backup_of_flows.py`.

The rest of this file is as of release 0.8.0.

**Found by** the model that tested the operator's tools before release 0.8.0, from a lead.

**How it shows.** A path carried 300 MW, and then 900 MW around a held swing. The restored gateway first served the backup's mean, and within 8 s about 900 MW, with nothing in `lacking`. A whole backup gave about 700 MW. That happened in 2 of 2 runs.
By the code, it needs holds that cover at least half of a period's looks, but not all, and a restore within nine tenths of the retention.

**Cause.** A period from a backup is surveyed again, and `_replace` in `gateway/history/survey.py` lets the new mean win, although it has fewer looks. This is a gap in the fix of [BK10](bk10-backup-lacks-flows.md).

**Fix.** It is open, and none has been tried. A row could keep its count of looks, and yield only to more.

**Test.** `test_zt2_*` in `tests/known/test_restored_folders.py`.
