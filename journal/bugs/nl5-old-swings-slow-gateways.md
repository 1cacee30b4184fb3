# NL5: five liars' old swings kept the gateways from their deadline

**Found by** a model that tested the core with lying areas on a real cluster.

**How it showed.** Each liar sent under 1 kB a second. A gateway used 36 to 59 s of processor time in a minute, and most windows had no word within 4 s.

**Cause.** Each of an entry's 15 windows had its 28 neighbours confirmed and weighed again, on the thread that serves the stream.

**Fix.** An entry's own word costs at most 35 windows, and confirmations share a fixed budget for each record: [Confirming late windows](../late-windows.md). The gateway now uses 3 s in that minute.

**Test.** `test_nl5_the_work_for_a_record_is_bounded_and_honest_areas_get_their_turn` in `tests/gateway/alarms/test_late_liars.py`.
