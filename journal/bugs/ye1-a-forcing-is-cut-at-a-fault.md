# YE1: a forcing that goes on through a fault is cut there

**Found by** the model that tested the third fixes to events and inputs.

**How it showed.** On 4 of 10 grids whose tone stopped 15 to 35 s after a fault, its event ended at the fault. The rest became an event of another kind, with no source.

**Cause.** The fix of XE3 gave the windows after a fault to a new event unless the swing was steady 40 s later.

**Fix.** A swing that is still steady 10 s after the fault, and has not grown by a quarter, is not parted.

**Cost.** A ringdown that is no larger than the forcing before it can stay in that forcing's event.

**Test.** `test_ye1_*` in `tests/events/test_one_event_each.py`.

## A swing that began just before the fault

**How it showed.** A swing that began to grow a few windows before a fault lost its `growing` event, although its alarm rose.

**Cause.** The windows after the fault passed to the ringdown. What was left was too short or too faint to count as an event, or had under three windows that called it growing.

**Fix.** A swing that was an event stays one when a fault parts it, if three windows are left and it is worse than a ringdown. One that notices found growing just before the fault keeps its first three such windows.

**Measured.** The records of 79 simulated grids were played through each tracker: 27 limit cycles, 26 forcings that stop just before a fault, and 26 of the tester's. A `growing` alarm had no event on 4, and now on 1.
That one is the same in 0.7.0, and no parting causes it: a forcing's start raised the alarm in two windows, and an event takes a kind only from three. Five true swings regained an event. No other event, and no alarm, changed.

**What failed.** Keeping every window that still says `growing` gave a forcing the fault's peak, and lost the ringdown's event, as in XE3. Notices say so for some 6 s after any fault.

**Cost.** A swing with under three windows before the fault can take up to two after it, and their size.

**Tests.** The other two `test_ye1_*` in that file.
