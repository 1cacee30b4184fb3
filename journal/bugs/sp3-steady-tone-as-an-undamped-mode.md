# SP3: a steady tone under a ringdown passes for an undamped mode

**Found by** [an independent run of the rig](../check-of-the-second-redesigns-after-0.8.0.md), in 1 of 87 records that had a tone. No node had a fault then.

**How it showed.** A tone of 0.561 Hz was 31 s old, and a short circuit had come 11 s before. The tone was certified as a natural mode of −0.2%, although the record named its source. The alarm stayed an alert.

**Cause.** The tone had begun while a fault rang the grid, and its phases stood like a mode's. So its track was `rung`, and had no kind only because its five readings averaged zero. The next fault wiped them.
Three new ones then averaged 0.56 errors from zero, and a standing swing needs only 0.29. So a tone had a new chance to pass at each fault.

**Fixed.** A track remembers that it was level before a disturbance, and then needs its whole 95% margin. Asking 0.6 errors of every swing would have passed this test too, but cost 12 of 85 answers for true modes within 0.6 point of zero.

**What remains.** In its first ringdown such a tone can still be taken for natural, since it gives the samples of a mode with almost no damping. That happened in 2 of 100 cases of the generator `forcings`, and the error model withheld all six of those readings. That generator has joined the model's training.

**Test.** `test_sp3_` in `tests/estimator/certify/test_kind.py` and `test_steady_tones.py`.
