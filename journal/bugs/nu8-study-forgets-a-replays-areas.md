# NU8: a study of replays forgets their areas

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** Four areas became 120, and the source was lost.

**Cause.** The notes beside replays count only if there are several areas, and each file was looked at alone.

**Fix.** The catalogue [groups all the archive's sensors once](../study-areas.md), by the function that one run uses.

**Test.** `test_replays_of_several_areas_*` in `tests/study/test_same_as_one_run.py`.
