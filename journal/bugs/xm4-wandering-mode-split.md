# XM4: a poor mode whose frequency wanders is fitted as two

**Found by** the model that tested the later fixes to the ambient estimate.

**How it shows.** A mode of 2.2% wandered by 0.025 Hz rms. It had a figure in 2 of 37 records, where 0.7.0 had one in all, and 26 listed two modes.

**Cause.** The fix of JE47, `_split`, takes the two places where the mode has been for two modes, and the votes part.

**Fix.** It is partly open. With XM3's fix, all 37 records have a figure, and an alarm is raised. 26 still list two modes, where 0.7.0 did in 12.

**Test.** `test_xm4_*` in `tests/known/test_ambient.py` and `tests/estimator/test_ambient_present.py`.
