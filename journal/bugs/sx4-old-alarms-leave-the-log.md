# SX4: a restart drops older alarms from a gateway's log

**Found by** the tester of heavy use, a model.

**How it showed.** After 5,600 shelvings and a restart, `/v1/alarms/log` and `log.csv` answered 200 with no alarm.

**Cause.** Both serve `AlarmLog.history`, which a start fills only from the entries that are not compressed.

**Fix.** It is open, and none has been tried. They could read `AlarmLog.whole`, or the gateway's own copy.

**Test.** `test_sx4_*` in `tests/known/test_alarms_rules_and_log.py`.
