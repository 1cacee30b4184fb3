# IN19: a note makes a zip file unreadable

**Found by** the model that tried files as a user would make them.

**How it shows.** One note in a zip file makes all of it unreadable.

**Cause.** Members are skipped only by a list of suffixes.

**Open.** No fix has been tried.

**Test.** `test_in19_*` in `tests/known/test_recordings.py`, which is expected to fail.
