# GW19: events lose their alarms after damage to the history

**Found by** the model that reviewed the gateway's code.

**How it showed.** After damage to a gateway's history file, events lack their alarms until it restarts.

**Cause.** `AlarmCopy` remembers the newest change that it copied when the file is set aside.

**Fix.** `AlarmCopy` asks the file for its newest change each time, and copies what follows it.

**Test.** `test_an_event_keeps_its_alarms_after_the_history_file_was_damaged` in `tests/gateway/alarms/test_restarts.py`.

**Cost.** It takes one more query every 5 s.
