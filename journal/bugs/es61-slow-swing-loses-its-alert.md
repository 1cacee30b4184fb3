# ES61: the alert for a steady slow swing cleared while the swing lasted

**Found by** the model that tested the last fixes to detection. A fix of [AD18](ad18-groundless-warnings.md) caused it, and no release has it.

**How it showed.** A forced swing of 32 mHz at 0.033 to 0.043 Hz ran for 500 s on a grid with slow wander. In 6 of 6 runs its alert cleared for 10 to 212 s, and it first rose up to 116 s late.

**Cause.** Under 0.05 Hz, a trend's error was doubled if the swing had been about as large before the trend began. That was meant to tell wander, but it is true of any swing that has outlasted its trend's span.

**Fix.** The rule is removed. In all 6 runs the alarms are again what they were before it: one alert, which does not clear. Sparing only a swing that already has its warning would have left the first warning late.

**Test.** `test_a_steady_slow_swing_keeps_its_warning_*` in `tests/estimator/detection/test_detection.py`.

**Cost.** Wander gives as many false warnings as before that rule: 7 of 24 runs had one, for 3 with it. AD18 stays open.
