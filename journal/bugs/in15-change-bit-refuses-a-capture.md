# IN15: a capture whose change bit was set was refused

**Found by** the model that tried files as a user would make them.

**How it showed.** It was said to have no configuration frame, although it had one.

**Cause.** The bit was presumed clear, so the first frame looked like a change, and a capture cannot ask again.

**Fix.** The configuration vouches for the first data frame after it, whatever its bit. A later edge still holds frames back, since the layout may have changed there, and the warning now gives that cause and its time.

**Test.** `test_in15_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** None was seen.
