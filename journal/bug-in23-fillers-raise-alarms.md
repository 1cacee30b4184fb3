# IN23: fillers are taken as measurements

**Found by** the model that tried files as a user would make them.

**How it shows.** A filler for lost samples, such as −9999 MW, is taken as a measurement and raises alarms. Zeros in place of a deviation raised alarms too, but no longer do in this test.

**Cause.** Any plain value in MW is accepted.

**Open.** No fix has been tried.

**Test.** `test_in23_*` in `tests/known/test_recordings.py`, which is expected to fail.
