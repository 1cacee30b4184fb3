# IN39: a column of whole numbers gets a wide table with rounded stamps refused

**Found by** the second tester of the input fixes, a model. Its rank is 3.

**Promise.** Rows that share a rounded timestamp are spread evenly.

**Steps.** A table has a column for each of six stations, and stamps of 1 or 0.1 s. It also has a heartbeat bit, a value that flickers between 230 and 231, or a frame number with the newest row first. It is refused as several stations, until `--rate` is given.

**Cause.** Since the fix for IN31, `_tag_by_values` looks for ids even if the headings name the stations, and the frequencies run smoothly from row to row.

**Repeats and control.** Every run of `analyze`. Without that column, it is read. Release 0.5.0 does not have it.

**Open.** No fix has been tried.

**Test.** `test_in39_*` in `tests/known/test_inputs_after_fixes.py`, which is expected to fail.
