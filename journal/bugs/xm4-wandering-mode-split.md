# XM4: a poor mode whose frequency wanders is fitted as two

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_xm4_*` in `tests/known/test_ambient.py`.

**Found by** the model that tested the later fixes to the ambient estimate.

**How it shows.** A mode of 2.2% wandered by 0.025 Hz rms. It had a figure in 2 of 37 records, where 0.7.0 had one in all, and 26 listed two modes.

**Cause.** The fix of JE47, `_split`, takes the two places where the mode has been for two modes, and the votes part.

**Fix.** With XM3's fix, all 37 records had a figure, but 26 still listed two modes. The two peaks take up the signs of the drift, so `_may_drift` missed it in 3 fits of 10, and following it gained too little.
Several poor peaks are now always tried as one that drifts, which stands if it gains 0.5 a degree of freedom. A wandering mode gained 1.5 in the median, and true pairs under 0 in 19 fits of 20.
The lower gain alone took double listings on 10 tuning grids from 30 of 300 records to 27, and both changes took them to 0.

On 20 new grids, three records listed a mode twice, with the fix and without it. So it stays open in part, as `tests/known/test_ambient.py` shows.

**Test.** `test_xm4_*` in `tests/estimator/ambient/test_close_modes.py` and `tests/estimator/ambient/test_present.py`.

**Cost.** True close pairs were listed as two in 432 of 480 records, where they had been in 444.
