# JE10: a swing near twice a larger one's frequency gets no alarm

**Found by** a model that read the journal and the manual, and then tried it.

**How it showed.** A plant's mode grew from 2 to 20 mHz, 0.012 Hz from the double of a tone of 60 mHz. It had no warning and no alarm, on 4 of 4 grids.

**Cause.** Both the area and the alarms take any small swing within 0.03 Hz of a multiple for a harmonic.

**Fix.** The area now asks that its phase keep step with the larger swing's, to within 0.005 Hz or four standard errors. So the records have the warning.

The alarms take a claim for a steady swing's harmonic only within 0.008 Hz of a multiple of where its own area has read that swing in the last 20 s. A growing or fast swing is read more roughly, and keeps the wider limit.
The four grids now get their alarm. On 32 grids with true harmonics, some wandering and some with faults, no alarm was added.

**Tests.** `test_je10_` in `tests/estimator/detection/test_false_warnings.py` and `tests/alarms/test_one_swing.py`.
