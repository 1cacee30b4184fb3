# JE5: some certified ambient figures mislead on an ordinary day

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_je5_*` in `tests/known/test_ambient.py`.

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** From 1.1 to 2.2% misled, where the goal is 0.1%. On models of real grids, only 86% of the intervals held.

**Cause.** Two traces blur close modes, and all pairs fit the same blend. On 12 tuning days, all 49 figures that were three errors off read too low, such as 8% for 16%.

**Fix.** It is open in part. With [a second, wary chain](../ambient-wary-figures.md), the share on 24 new grids fell from 1.56% to 0.69%, and with its second design to 0.28%. Much of that is a larger stated error.
Three errors of a figure over 5% now reach that chain's top, which each vote carries, up to the 35% that a figure may have. [On 24 new days](../ambient-dates.md#measured-again), that cut the share from 0.29% to 0.16%.
It makes no figure truer, but its stated error is. Only poor peaks are also fitted as two (JE47).

**Not helped.** On the quiet WECC recording, 9 of 147 figures mislead either way. The last is 32% at 0.256 Hz, where the true modes have over 98%, so no error could cover it.

**Cost.** The median error is 23% of the figure, where it was 21%. A vote is two bytes longer.

**Test.** `test_je5_*` in `tests/estimator/ambient/test_present.py`, and for the rest in `tests/known/test_ambient.py`.

**Shared loads.** Where one load gives nine tenths of every mode's drive, a pair's votes read two thirds of an error low. That test is in `tests/estimator/ambient/test_groups.py`.
