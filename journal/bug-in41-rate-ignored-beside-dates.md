# IN41: `--rate` is ignored if dates add up a rounded step

**Found by** the second tester of the input fixes, a model. Its rank is 3.

**Promise.** No frequency is quietly wrong.

**Steps.** A table's dates and times rise by 0.03 s for 30 rows a second. With `--rate 30`, a 0.400 Hz mode is certified as 0.444 Hz, and nothing says that the times contradict the rate.

**Cause.** The fix for IN29 covers only relative times. `_check_grid` does not compare dated times with the rate.

**Repeats and control.** Every run of `analyze`. With relative times of the same step, it is right. Release 0.5.0 has it too.

**Open.** No fix has been tried.

**Test.** `test_in41_*` in `tests/known/test_inputs_after_fixes.py`, which is expected to fail.
