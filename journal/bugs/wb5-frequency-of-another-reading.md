# WB5: an alarm gave a certified damping at a notice's frequency

**Found by** the tester of the console, a model.

**How it showed.** An emergency said "0.42 Hz, damping -0.9%", while its records certified 0.446 Hz.

**Cause.** The frequency came from the largest reading, and the damping from the sharpest.

**Fix.** A certified damping brings its own frequency.

**Test.** `test_wb5_*` in `tests/alarms/test_rules.py`.

**Cost.** None was found.
