# CN10: one event spans several faults

**Found by** the model that tried the console as an operator would.

**How it showed.** In `hostile`, 12 of 73 ringdowns spanned two or three faults. In `forced`, one lasts from 20 s to 114 s, through the faults at 43 s and 79 s.

**Cause.** `is_disturbed_again` in `events/tracker.py` needed a threefold jump from one window to the next. A faint tail of readings, or a fault that rings a mode less, gave none.

**Fix.** A dying swing also ends when the records name a new `disturbance_in_progress`. In four simulated runs of `forced` with 12 areas, 36 of 253 ringdowns had spanned a fault, and none of 328 does now.

**Test.** `test_each_fault_starts_its_own_ringdowns` in `tests/events/test_scenarios.py`.

**Cost.** There are more events. A poorly damped mode that is rung again and again has one for each fault, under one alarm.
