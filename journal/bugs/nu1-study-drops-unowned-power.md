# NU1: a study drops a column of MW that no station owns

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** It missed an emergency of 80 MW on an intertie, which one run of the files raised.

**Cause.** The open files were grouped by a map that had the area `other channels`, but not its columns.

**Fix.** The catalogue [groups all the archive's sensors once](../study-areas.md), by the function that one run uses.

**Test.** `test_files_cut_by_time_and_by_column_*` in `tests/study/test_same_as_one_run.py`.
