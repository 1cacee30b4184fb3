# UW15: a forcing at a mode's own frequency is kept as two events

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** A plant forced a healthy mode of 0.293 Hz. In one trial of four, a confirmed "Poorly damped" event stood beside the forced one. With UW14 fixed, the same trial has a second event that is `growing`.

**Cause.** The first notices lie over 0.03 Hz too high, so they and the first fits begin two swings. `_join_converged` in `events/tracker.py` joins them only if both are steady in one window, or if the first never was more than `oscillating`.

**Fix.** `Swing.has_met` joins two confirmed swings that began within 14 s of each other, once one has come to where fits have the other. They stay apart if any window fitted both. The totals are then counted again, so that a window that named both counts once.

**Test.** `test_uw15_*` in `tests/events/test_one_event_each.py`.
