# CN15: a restart splits an event

**Found by** the model that tried the console as an operator would.

**How it showed.** A forced swing that goes on while the cluster is stopped is filed as two events. A stop of 35 s gave a forced event and a poorly damped one. The tester also saw the events overlap, and the emergency clear 9 s before the forcing stopped.

**Cause.** The tracker ends a swing that no record has named for 20 s, even if none of those windows saw the grid.

**Fix.** For a confirmed swing that is steady or growing, time in which the monitor did not see the grid no longer counts towards its end, up to ten minutes. A ringdown does not last, so one on each side of a gap are two events.

**Test.** `test_a_forcing_that_goes_on_through_a_restart_*` in `tests/events/test_scenarios.py`, and `test_only_a_steady_swing_*` in `test_tracker.py`.

**Cost.** An event that is listed as cut short can go on again. The overlap follows from the split, or from CN18. The early clearing did not come again in three runs of `up`, and nothing was changed for it.
