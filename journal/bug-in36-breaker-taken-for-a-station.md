# IN36: a breaker's state is taken for the name of a station

**Found by** the second tester of the input fixes, a model. Its rank is 2.

**Promise.** `analyze` reads a table with a column for each station, and a solver's two rows at a switching.

**Steps.** Such a table has a column `Breaker`, which goes from 1 to 0 between the two rows of the switching. Some time is repeated in the first 100 rows. Six stations become twelve, such as `0 Ash` and `1 Ash`. No window is certified, and false alarms say that half of the grid is unseen.

**Cause.** `_tag_by_values` takes a column for ids if one single time has two of its values.

**Repeats and control.** Every run of `analyze`. With no repeated time in the first 100 rows, the mode is certified. Release 0.5.0 does not have it.

**Open.** No fix has been tried.

**Test.** `test_in36_*` in `tests/known/test_inputs_after_fixes.py`, which is expected to fail.
