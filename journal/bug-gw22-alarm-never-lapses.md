# GW22: an alarm never lapses while windows are missed

**Found by** the model that reviewed the gateway's code.

**How it shows.** An alarm never lapses while one window in ten is missed.

**Cause.** `Judge._end` wants 900 windows that saw the grid among 1,200 remembered records, of which 240 are ambient.

**Open.** No fix has been tried.

**Test.** `test_gw22_*` in `tests/known/test_alarms.py`, which is expected to fail.
