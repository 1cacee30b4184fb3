# AL35: the copies of a `no_records` alarm were lost when the coordinators restarted

**Found by** the model that tested the fix of PC9.

**How it showed.** The gateway's machine was lost, and the other coordinators restarted in order. The alarm never reached the log.

**Cause.** They kept the copies only in memory.

**Fix.** Each saves them within half a second, and reads them at its start. The tester's other case, a gateway that reaches only a store, is listed under [PC9](pc9-no-records-lost-with-the-disk.md).

**Test.** `test_al35_*` in `tests/gateway/test_alarm_copies.py`.

**Cost.** A coordinator has one more file, `alarm-copies`.
