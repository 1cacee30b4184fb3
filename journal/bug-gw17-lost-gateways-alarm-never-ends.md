# GW17: a lost gateway's no_records never ends

**Found by** the model that reviewed the gateway's code.

**How it shows.** The `no_records` alarm of a gateway that is gone for good never ends.

**Cause.** Only that gateway's own `SilenceAlarm` ends it.

**Open.** No fix has been tried.

**Test.** `test_gw17_*` in `tests/known/test_alarms.py`, which is expected to fail.
