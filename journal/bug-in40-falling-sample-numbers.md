# IN40: numbered rows that come newest first are read backwards

**Found by** the second tester of the input fixes, a model. Its rank is 2.

**Promise.** Rows may be in any order, and no damping is quietly wrong.

**Steps.** A table has a column `sample` that falls from 2999 to 0. With `--rate 30`, a ringdown of 6% is certified as −6%, and raises an emergency.

**Cause.** `row_positions` counts the rows, without a word, if the numbers do not mostly rise.

**Repeats and control.** Every run of `analyze`. With the oldest row first, it is right. Release 0.5.0 has it too.

**Open.** No fix has been tried.

**Test.** `test_in40_*` in `tests/known/test_inputs_after_fixes.py`, which is expected to fail.
