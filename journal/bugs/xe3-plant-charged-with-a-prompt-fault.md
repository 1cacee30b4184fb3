# XE3: a plant is charged with a fault just after it stopped

**Found by** the model that tested the fixes of events and reports.

**How it shows.** Area 5 forced 0.575 Hz at 9 mHz and stopped. A fault rang that mode 5 s later. The event and the emergency gave about 39 mHz with area 5 as the source, although the records certified a natural mode of 2%. This is what is left of UW16, whose journal admits it.

**Cause.** `Swing.had_faded` in `events/tracker.py` needs notices that are no longer steady, and they stay so for some seconds after a forcing stops.

**Test.** `test_xe3_*` in `tests/known/`.
