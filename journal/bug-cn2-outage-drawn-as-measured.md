# CN2: the console draws an outage as measured

**Found by** the model that tried the console as an operator would.

**How it shows.** After the cluster has been stopped for 10 s, the strip of the last five minutes shows those windows as measured.

**Cause.** Revisions replace the `missed_deadline` versions, and only a late version 1 is marked as late.

**Open.** No fix has been tried.

**Test.** `test_cn2_*` in `tests/known/test_console_screens.py`, which is expected to fail.
