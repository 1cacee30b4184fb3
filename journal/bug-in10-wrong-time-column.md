# IN10: the wrong column is taken as the time

**Found by** the model that tried files as a user would make them.

**How it shows.** A column such as `Received time`, or a station such as `Latimer`, can be taken as the time.

**Cause.** "time" is matched inside any word, and the first of two such columns wins without a look at their values.

**Open.** No fix has been tried.

**Test.** `test_in10_*` in `tests/known/test_recordings.py`, which is expected to fail.
