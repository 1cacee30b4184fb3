# IN48: overlapping exports that were filtered differently count as two stations (open)

**Found by** the model that fixed IN67, as what that fix leaves.

**How it shows.** An export that averages pairs of rows, beside one at the full rate, doubles every station. A warning names them.

**Cause.** The fix for IN5 takes one name as one station only if the values agree apart from rounding. Averaging changes the noise by more than that.

**What was tried.** Comparing the rows that both files have mends exports that only leave rows out. A wider limit was not taken, since two stations of one name in a quiet grid also differ only by their noise, and would be mixed as in IN5.

**Test.** `test_an_export_that_averages_pairs_of_rows` in `tests/known/test_recordings.py`, which is expected to fail.
