# YD3: a true second camp among repeated faults raises no `blind` alarm

**Found by** the model that tested the third fixes to damping and swings.

**How it shows.** Seven of 20 areas forged 9% for a mode of 2 to 4%, with a fault every 24 s. Every window was refused, and the swing had its alarm. But on 5 of 5 grids nothing said that the monitor was blind, as 0.7.0 did.

**Cause.** Since the fix of JE12, divided votes in the first 12 s after a fault give `too_uncertain`. Only 18 or 19 of 41 windows then say `second_camp`, and `blind` needs 20 of 30.

**Fix.** Honest areas split for a window or two, and a true camp comes back. So the solve's memory keeps a count, which rises by two in a divided window and falls by one in any other. Over 10, no camp is excused.
The count grows whenever over a third of the windows are divided, and `blind` needs two thirds, so this does not depend on how often the faults come.

**Measured.** On the tester's 5 grids, 26 or 27 windows say `second_camp`, and `blind` rises on all. On 60 new honest grids with bursts, falls, or close modes and repeated faults, the count never passed 2, so no record changed.

**Rejected.** Excusing no camp for a minute after one was named. Faults every 12 s would leave no span long enough to name the first.

**Cost.** The memory has one more number, at its end. Release 0.7.0 ignores it. For up to 40 s after a true camp has gone, an honest split is called `second_camp` too.

**Tests.** `test_yd3_*` in `tests/estimator/test_falls.py` and `test_alarms_of_recordings.py`.
