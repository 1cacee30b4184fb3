# IN46: `--rate` turned a table of unnamed stations into no samples at all

**Found by** the model that fixed the readers, when it compared their results with those of 0.5.0 on a tester's forms.

**How it showed.** Six stations under stamps of whole seconds, with their true `--rate 10`, gave one area without a sample, and no cause.

**Cause.** Each second had too many rows, and was left out.

**Fix.** The file is refused, with the advice to head the stations' column.

**Test.** `test_a_rate_that_leaves_no_room_for_the_rows_is_refused` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None was seen.
