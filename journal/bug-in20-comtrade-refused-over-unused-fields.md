# IN20: COMTRADE is refused over unused fields

**Found by** the model that tried files as a user would make them.

**How it shows.** COMTRADE is refused over faults in fields that are never used.

**Cause.** Every field is left to the library, which is strict about them.

**Open.** No fix has been tried.

**Test.** `test_in20_*` in `tests/known/test_recordings.py`, which is expected to fail.
