# ES42: a real swing was dropped as an image

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** Beside a tone of 40 mHz at 0.3 Hz, a pulsing sensor swung by 25 mHz at 1.2 Hz. No record named that swing. It came with the fix of ES24.

**Cause.** The sensor passed for a slow source (ES41). `monitor._without_images` then dropped every swing above half of its rate, if any slower and larger one was seen.

**Fix.** A swing is dropped only within 0.05 Hz of an image of such a swing, which lies at a multiple of the rate plus or minus its frequency. The rate is read at the top of its beat, and not on the flank. The tester's recordings name the swing again.

**Test.** `test_a_slow_source_keeps_a_swing_that_lies_at_no_image` and `test_a_pulsing_sensor_reports_its_own_swing_beside_a_slower_one` in `tests/signals/test_pace.py`.

**Cost.** None was seen. At a truly slow source, a real swing that lies on an image is still dropped.
