# YE1: a forcing that goes on through a fault is cut there

**Found by** the model that tested the third fixes to events and inputs.

**How it showed.** On 4 of 10 grids whose tone stopped 15 to 35 s after a fault, its event ended at the fault. The rest became an event of another kind, with no source.

**Cause.** The fix of XE3 gave the windows after a fault to a new event unless the swing was steady 40 s later.

**Fix.** A swing that is still steady 10 s after the fault, and has not grown by a quarter, is not parted.

**Cost.** A ringdown that is no larger than the forcing before it can stay in that forcing's event.

**Test.** `test_ye1_*` in `tests/events/test_one_event_each.py`.

**Still open.** A swing that begins to grow just before a fault can lose its `growing` event, as `tests/known/test_events_rarer.py` shows. Its alarm rises.
