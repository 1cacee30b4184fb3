# GW19: events lose their alarms after damage to the history

**Found by** the model that reviewed the gateway's code.

**How it shows.** After damage to a gateway's history file, events lack their alarms until it restarts.

**Cause.** `AlarmCopy` remembers the newest change that it copied when the file is set aside.

**Open.** No fix has been tried.

**Test.** `test_gw19_*` in `tests/known/test_alarms.py`, which is expected to fail.
