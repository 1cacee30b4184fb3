# XE3: a plant is charged with a fault just after it stopped

**Found by** the model that tested the fixes of events and reports.

**How it shows.** Area 5 forced 0.575 Hz at 9 mHz and stopped. A fault rang that mode 5 s later. The event and the emergency gave about 39 mHz with area 5 as the source, although the records certified a natural mode of 2%. This is what is left of UW16, whose journal admits it.

**Cause.** `Swing.had_faded` in `events/tracker.py` needs notices that are no longer steady, and they stay so for some seconds after a forcing stops.

The swing was parted only once it had not been steady for 20 s. By then the forcing's event had the ringdown's peak, and the ringdown's event only its tail.

**Fix.** The windows since the disturbance pass to the new event, without the kind and source that their notices carried over. Until then, an alarm or a live swing names no source while a fault has made it twice as large as when that was last named. A mode that fits found unstable when the fault came keeps its windows. A fault that a forcing has outlasted no longer parts its dying end from it.

**Measured.** A forcing on a mode of 2 to 8% stopped 0.5 to 7 s before a fault, on 24 simulated grids of 12 areas. It had an event on 23. Before, all 23 ran on into the ringdown, and 10 took its damping too. Now one does, whose build-up the fits still read as unstable. The rule for unstable modes was chosen on these grids.

**What failed.** Calling a fault outlasted after 20 s left a slow mode of 2% in the forcing's event, as its notices stayed `sustained` for 30 s. Dropping the source after any larger sighting made a true source flicker at each fault during a forcing, which `test_cycles.py` caught.

**Cost.** A running event's `end` and peak can go back, up to a minute after a fault. The alarm log's entries of that time keep the earlier event's id. An alarm that rests on the ringdown's damping still waits until then.

**Test.** `test_xe3_*` in `tests/events/test_one_event_each.py`.
