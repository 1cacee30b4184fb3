# QG5: a weak mode passes as a healthy mode's harmonic

**Found by** a model that reviewed [the rule for harmonics](../harmonics.md), with linear ringdowns of its own.

**How it showed.** A step rang a mode of 0.25 Hz and 5.5% by 200 mHz, and one of 0.5 Hz and 4.3% by 30 mHz. On 4 of 6 grids there was no alarm. All six had an alert before the rule, and have one if the louder mode is at 0.21 Hz.
With 4.0% in place of 4.3%, three of three grids had their alert, 0 to 4 s later than before.

**Cause.** A harmonic may read half a point and two errors under its parent's damping. The parent can then be over the alert's limit while the mode is under it.

**Open.** No fix has been tried. Publishing every such reading under 5% would bring back false alarms at the harmonics of barely healthy modes.

**Tests.** `tests/known/test_steps_and_harmonics.py`.
