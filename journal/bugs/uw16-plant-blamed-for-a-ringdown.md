# UW16: a plant is charged with the ringdown of a later fault

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** A plant forced 0.575 Hz at 9 mHz and stopped. A fault rang that mode 8 s later. For 38 s the alarm named the plant at 34 mHz. Its event kept that peak, and the ringdown's had 18 mHz in place of 45.

**Cause.** `is_disturbed_again` in `events/tracker.py` starts no event within 20 s of a steady swing, and `_of_swing` in `alarms/grounds.py` words all of a driven event as forced.

**Fix.** It is open. Let a disturbance end a tone that was already fading.

**Test.** `test_uw16_*` in `tests/known/test_events_tracking.py`.
