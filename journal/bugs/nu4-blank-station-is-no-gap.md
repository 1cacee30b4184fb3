# NU4: a study shows a PMU's outage as watched

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** Its columns were blank for six minutes, and the summary said that there was no gap.

**Cause.** The gaps came only from the files' headings and from silent areas.

**Fix.** They also list the spells in which the records count an unwatched sensor, by area, and the lines that no file has. The records do not name such a sensor, so the gap names only its area.

**Test.** `test_a_stations_blank_columns_*` in `tests/study/test_same_as_one_run.py`.
