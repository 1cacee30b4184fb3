# IN38: the true `--rate 60` was refused if times had two decimals and a row was absent

**Found by** the second tester of the input fixes, a model.

**How it showed.** The message was "its times give 100 rows a second". The fix for IN29 caused it.

**Cause.** Steps of 0.01 and 0.02 s look like a count of hundredths with absent rows.

**Fix.** Where the usual step is only the rounding, the rate is compared with the number of rows in a second.

**Test.** `test_in38_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** None was seen.
