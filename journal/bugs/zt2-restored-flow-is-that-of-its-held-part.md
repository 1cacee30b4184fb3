# ZT2: after a restore of `--held-only`, a flow becomes that of its held part

**Fixed.** A row keeps each path's count of looks, and a mean yields only to one of as many. The count is a further key in the row's map, so no stored format changed. A mean of 0.8.0 has no count, and yields only to a whole period's.

**Found by** the model that tested the operator's tools before release 0.8.0, from a lead.

**How it showed.** A path carried 300 MW, and then 900 MW around a held swing. The restored gateway first served the backup's mean, and within 8 s about 900 MW, with nothing in `lacking`. A whole backup gave about 700 MW. That happened in 2 of 2 runs.
By the code, it needs holds that cover at least half of a period's looks, but not all, and a restore within nine tenths of the retention.

**Cause.** A period from a backup is surveyed again, and `_replace` in `gateway/history/survey.py` let the new mean win, although it had fewer looks. This is a gap in the fix of [BK10](bk10-backup-lacks-flows.md).

**Test.** `test_a_flow_from_a_backup_yields_only_to_a_mean_of_as_many_looks` in `tests/cluster/test_backup_of_flows.py`. The test of 0.8.0 made up a survey with no count, which no survey now is, so it no longer applies. No real restore was run after the fix.
