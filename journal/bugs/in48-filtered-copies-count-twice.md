# IN48: overlapping exports that were filtered differently count as two stations

**Found by** the model that fixed IN67, as what that fix leaves.

**How it showed.** An export that averages pairs of rows, beside one at the full rate, doubles every station. A warning names them.

**Cause.** The fix for IN5 takes one name as one station only if the values agree apart from rounding. Averaging changes the noise by more than that.

**What was tried.** Comparing the rows that both files have mends exports that only leave rows out. A wider limit was not taken, since two stations of one name in a quiet grid also differ only by their noise, and would be mixed as in IN5.

**Fix.** A filtered copy has the other's noise. Where two tables differ, the slower or smoother one is fitted as a weighted mean of the other's nearby samples. They are one station if the weights add up to 1, and if that leaves under a quarter of what the copy's own neighbouring samples leave. Those explain any swing, and no noise, so another station cannot pass, however alike it swings.

**Test.** `test_in48_*` in `tests/phasor/readers/test_doubtful_tables.py`, with the same filters on other stations as the control.

**Cost.** Two small fits for each such station and 10 s of overlap. A filtered copy still counts as a station of its own, with the warning, if it has no noise above its rounding, or if one of the two is a capture or has only angles.
