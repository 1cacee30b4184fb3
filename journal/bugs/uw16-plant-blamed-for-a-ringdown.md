# UW16: a plant is charged with the ringdown of a later fault

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** A plant forced 0.575 Hz at 9 mHz and stopped. A fault rang that mode 8 s later. For 38 s the alarm named the plant at 34 mHz. Its event kept that peak, and the ringdown's had 18 mHz in place of 45.

**Cause.** `is_disturbed_again` in `events/tracker.py` starts no event within 20 s of a steady swing, and `_of_swing` in `alarms/grounds.py` words all of a driven event as forced.

**Fix.** A disturbance also ends a steady swing that had faded: its last notices before the fault were no longer steady, and under half its size. An alarm no longer takes a tone or its source from a swing that a disturbance has ended. A fault that comes before the forcing has been seen to fade is still counted into it, since the records then look like those of a fault during a forcing.

**Test.** `test_uw16_*` in `tests/events/test_one_event_each.py`.
