# IN20: COMTRADE was refused over unused fields

**Found by** the model that tried files as a user would make them.

**How it showed.** A comma in a name, blank limits or a missing last line got the file refused.

**Cause.** The library is strict about every field.

**Fix.** These lines are mended before the library reads them. A comma in a name becomes a space.

**Test.** `test_in20_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** None was seen.
