# UW30: a split's event has a size of 0

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** An island that was 500 mHz off was kept as "Split grid at 0.00 Hz", with a peak of 0.0 mHz.

**Cause.** `Event` and `LiveSwing` have no `offset_mhz`, and a split's amplitude and frequency are 0.

**Fix.** An event has `offset_mhz`, which the reports and the console give as its peak. A frequency and a size are worded only if the island swings. The headline names the areas, and the alarm's text has the offset.

**Test.** `test_uw30_*` in `tests/events/test_one_event_each.py`.
