# GW10: one forced swing has two alarms

**Found by** the model that reviewed the gateway's code.

**How it shows.** One forced swing can have two alarms.

**Cause.** An alarm takes the frequency of the largest notice, and the judge matches alarms by that alone.

**Open.** No fix has been tried.

**Test.** `test_gw10_*` in `tests/known/test_alarms.py`, which is expected to fail.
