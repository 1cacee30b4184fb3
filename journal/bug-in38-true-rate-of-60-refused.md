# IN38: the true `--rate 60` is refused if times have two decimals and a row is absent

**Found by** the second tester of the input fixes, a model. Its rank is 3.

**Promise.** Rows may be missing, and timestamps may be rounded to 0.01 s.

**Steps.** A table has 60 rows a second, with relative times of two decimals, and lacks one row. With `--rate 60`, it is refused: "its times give 100 rows a second".

**Cause.** Steps of 0.01 and 0.02 s pass `is_steady`, so since the fix for IN29 `_check_grid` takes 0.01 s for the step.

**Repeats and control.** Every run of `analyze`. With no absent row, it is read. Release 0.5.0 counted the rows, and gave the right mode.

**Open.** No fix has been tried.

**Test.** `test_in38_*` in `tests/known/test_inputs_after_fixes.py`, which is expected to fail.
