# SX4: a restart drops older alarms from a gateway's log

**Found by** the tester of heavy use, a model.

**How it showed.** After 5,600 shelvings and a restart, `/v1/alarms/log` and `log.csv` answered 200 with no alarm.

**Cause.** Both serve `AlarmLog.history`, which a start fills only from the entries that are not compressed.

**Fix.** `log.csv` reads the whole log. `/v1/alarms/log` reads the compressed entries once, when it is asked for more than the gateway has.

**Cost.** That first answer is slower.

**Test.** `test_sx4_*` in `tests/gateway/alarms/test_log_as_written.py`.
