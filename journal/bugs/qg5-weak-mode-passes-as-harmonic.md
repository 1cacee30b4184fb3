# QG5: a weak mode passes as a healthy mode's harmonic

**Found by** a model that reviewed [the rule for harmonics](../harmonics.md), with linear ringdowns of its own.

**How it showed.** A step rang a mode of 0.25 Hz and 5.5% by 200 mHz, and one of 0.5 Hz and 4.3% by 30 mHz. On 4 of 6 grids there was no alarm. All six had an alert before the rule, and have one if the louder mode is at 0.21 Hz.
With 4.0% in place of 4.3%, three of three grids had their alert, 0 to 4 s later than before.

**Cause.** A harmonic may read half a point and two errors under its parent's damping. The parent can then be over the alert's limit while the mode is under it.

**Fix.** A harmonic may now read only 1.5 errors under its parents' damping. That limit comes from 1,594 readings of harmonics on nonlinear grids, of which 99% lay within 0.8 error and the lowest lay at 1.46. The half point was never needed. A reading within 0.008 Hz of the exact sum keeps it, with a smaller allowance for errors.

| On new seeds | Before | Now |
|---|---|---|
| 40 grids with a mode of 3.9 to 4.7% at twice a loud one of 5.1 to 6.2%: that mode alarms | 24 | 29 |
| Its published figures | 196 | 268 |
| 120 severe faults on nonlinear grids, at least 40 of them at 4.5 to 6.5%: harmonics that the old limit caught and the new one does not | | None of about 1,500 |

**What is left.** A mode whose damping is within about 0.6 point, or 1.5 errors, of its parent's reads just as a harmonic does. Publishing it would bring back [NE3](ne3-harmonic-published-as-a-mode.md) at the harmonics of barely healthy modes.

**Tests.** `test_qg5_*` in `tests/estimator/certify/test_harmonics.py`.
