# NU2: with an area map, a study drops files that hold only MW

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** It listed them as not used, and missed their emergency.

**Cause.** The map was applied to each file alone, where no station could own the lines.

**Fix.** The catalogue [groups all the archive's sensors once](../study-areas.md), by the function that one run uses.

**Test.** `test_files_cut_by_time_and_by_column_*` in `tests/study/test_same_as_one_run.py`.
