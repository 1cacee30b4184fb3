# NE4: a slow mode that falls to almost no damping has no alarm, or loses it

**Partly fixed.** **Found by** the model that tested the three estimators.

**How it showed.** A quiet mode of 0.2 Hz fell from 8% to 0.3%, six minutes after the first samples. On 4 of 15 grids, its alarm was late, was cleared, or never came.

**Cause.** With so short a past, the votes call no fall. Their warnings wavered too much to last three minutes, and a range of 1.9 to 17% counted as a recovery. The votes also take so sharp a mode for a tone.

**Fix.** A warning after healthy records is a fall, and only a reading wholly over the limit is a recovery. [The decision](../ambient-recovery.md) has the figures. The first 15 grids now pass.

**A second fix.** On 4 of 20 new grids, the mode was still taken for a tone for minutes. So [the votes' network was shown such falls](../ambient-collapses.md). Three of those four now pass, and so do all of 20 further grids.

**What is left.** A mode that keeps its size for minutes by chance still looks like a tone. The fourth grid has its first alarm after seven minutes.

**Tests.** `test_ne4_*` in `tests/alarms/test_ambient_alarms.py`, and for what is left, in `tests/known/test_ambient.py`.
