# XK2: a steady tone is still called growing

**Found by** the model that tested the fixes to kinds of swings and to withholding.

**How it shows.** On 5 of 20 grids with a tone, the alarm said `growing` for 20 to 30 s longer than in 0.7.0.

**Cause.** `_may_still_grow` in `alarms/confirmed.py` holds back a change from `growing` to `sustained`. A tone that a model finds steady used to become `forced`, which was not held back.

**Fix.** It no longer holds back a swing that a model has found steady.

**Test.** `test_xk2_*` in `tests/offline/test_falls_and_steady_tones.py`.
