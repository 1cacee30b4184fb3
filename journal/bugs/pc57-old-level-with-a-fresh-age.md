# PC57: on slow ledger disks, `ALARMS` gave an old level with a fresh age

**Found by** the model that tested the fix of [PC41](pc41-outputs-wait-for-the-alarm-log.md), which caused it.

**How it showed.** With syncs of 0.42 s, the C37.118 station `ALARMS` gave level 2 for up to 4.3 s of an emergency, with an `AGE_S` from 1.3 s.

**Cause.** `AGE_S` was that of the newest record, and the level was the judge's, who waits for its writes to the ledger.

**Fix.** PC41's fix is undone.

**Test.** `test_pc57_*` in `tests/gateway/outputs/test_c37_output.py`.

**Cost.** PC41 is open again.
