# IN37: stations with letters are still dropped beside `PMU F`

**Found by** the second tester of the input fixes, a model. Its rank is 2.

**Promise.** `analyze` reads each unlabelled column near 60 as a station, and names a split grid.

**Steps.** Of `PMU A` to `PMU F`, F is in an island that is 0.1 Hz from the rest. A to E are left out with a warning, and the emergency for the split grid is lost. Also, if there is no `PMU E` or `PMU G`, then `PMU S` and `PMU U` are left out when they swing more than F.

**Cause.** `PMU F` still reads as the frequency of a station `PMU`. `_strays` drops a column at another level even if its siblings show that the letters name stations.

**Repeats and control.** Every run of `analyze`. With `PMU 1` to `PMU 6`, all six are read. Release 0.5.0 does not have it.

**Open.** No fix has been tried.

**Test.** `test_in37_*` in `tests/known/test_inputs_after_fixes.py`, which is expected to fail.
