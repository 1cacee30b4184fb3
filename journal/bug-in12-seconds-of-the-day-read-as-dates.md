# IN12: seconds of the day are read as dates

**Found by** the model that tried files as a user would make them.

**How it shows.** In a long table of over 100 tags, seconds of the day can be read as dates, and the file is refused. Times in minutes or hours were also read as seconds. The change for IN4 mended that, as `tests/offline/test_time_units.py` shows.

**Cause.** Day numbers are judged from the first 100 rows, which may all have one time.

**Open** for seconds of the day. No fix has been tried for that.

**Test.** `test_in12_*` in `tests/known/test_recordings.py`, which is expected to fail.
