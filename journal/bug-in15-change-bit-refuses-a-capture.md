# IN15: a capture whose change bit is set is refused

**Found by** the model that tried files as a user would make them.

**How it shows.** A capture whose configuration-change bit is set is refused.

**Cause.** The bit is presumed clear after the first configuration, so the first frame looks like a change.

**Open.** No fix has been tried.

**Test.** `test_in15_*` in `tests/known/test_recordings.py`, which is expected to fail.
