# IN16: a second interface is not read

**Found by** the model that tried files as a user would make them.

**How it shows.** A capture from two kinds of interface loses the stations of one.

**Cause.** dpkt gives the first interface's link type for every packet.

**Open.** No fix has been tried.

**Test.** `test_in16_*` in `tests/known/test_recordings.py`, which is expected to fail.
