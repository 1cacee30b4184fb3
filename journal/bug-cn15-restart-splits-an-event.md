# CN15: a restart splits an event

**Found by** the model that tried the console as an operator would.

**How it shows.** A forced swing that goes on while the cluster is stopped is filed as two events. A stop of 35 s gave a forced event and a poorly damped one. The tester also saw the events overlap, and the emergency clear 9 s before the forcing stopped.

**Cause.** The tracker ends a swing that no record has named for 20 s, even if none of those windows saw the grid.

**Open.** No fix has been tried. The test shows the split. The overlap and the early clearing did not come again in three runs of `up`: stops of 20 s on 0.5.0 and on this release, and one of 35 s.

**Test.** `test_cn15_*` in `tests/known/test_console_events.py`, which is expected to fail.
