# UW30: a split's event has a size of 0

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** An island that was 500 mHz off was kept as "Split grid at 0.00 Hz", with a peak of 0.0 mHz.

**Cause.** `Event` and `LiveSwing` have no `offset_mhz`, and a split's amplitude and frequency are 0.

**Fix.** It is open. Keep the largest offset, and word a split by that.

**Test.** `test_uw30_*` in `tests/known/test_events_tracking.py`.
