# VS1: a steady tone on a loud mode is called poorly damped

**Found by** the tester of the fixes of detection, a model. The fix of [JE6](je6-loud-healthy-mode-warns.md) caused it.

**How it showed.** A healthy mode of 4 mHz rms got a steady tone of 25 mHz. On three grids, 21, 34 and 24 of 38 notices were `poorly_damped`, at about 0%.

**Cause.** Only the envelope was doubted. The warning then came from the area's fit, which can give no other kind.

**Fix.** A trend that does not grow is not doubted if the area's fit is surely poorly damped too. Those grids now have 0, 3 and 3 such notices, where 0.7.0 has 0, 4 and 3.

**Test.** `test_vs1_` in `tests/estimator/detection/test_false_warnings.py`.

**Cost.** On loud, healthy modes, 99 windows warn falsely where 94 did, in 64 runs of 10 minutes. On the seeds that chose the rule, it was 107 for 84. [VS2](vs2-loud-mode-warns-late.md) has the other rules that were tried.
