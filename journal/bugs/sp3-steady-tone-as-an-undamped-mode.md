# SP3: a steady tone under a ringdown passes for an undamped mode

**Found by** [an independent run of the rig](../check-of-the-second-redesigns-after-0.8.0.md), in 1 of 87 records that had a tone. No node had a fault then.

**How it showed.** A tone of 0.561 Hz was 31 s old, and a short circuit had come 11 s before. The tone was certified as a natural mode of −0.2%, although the record named its source. The alarm stayed an alert.

**Cause.** It was not traced. `analyze` gives the same in one window of those samples, and 0.8.0 in two.

**Test.** `test_sp3_` in `tests/known/test_swings.py`.
