# JE4: a sudden fall on a quiet grid is slow to show

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_je4_*` in `tests/known/test_ambient.py`.

A figure over 5% is now [withheld once the mode may have sunk](../ambient-recovery.md). The time to a warning, and the falsely safe time, are as they were.

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** After a fall to 1.5%, 4 of 7 grids still certified about 10% a minute later. A mode of 0.17 Hz had no alarm in 240 s.

**Cause.** The figure stood until there was nearly enough evidence for a warning. A mode also shows its fall only as load noise builds it up, which takes longer the slower it is.

**Fix.** The figure now gives way to [a second, wary chain](../ambient-wary-figures.md). On the first 8 grids, the last old figure is dated at most 18 s after the fall, where it was 72 s. One of 12 other grids still had 98 s.
A figure is now also dated one piece before its samples end. On 60 further falls, old figures dated after the fall went from 93 to 56.
It stays open in part, [about 40 s behind a bound](../ambient-wary-figures.md#what-no-estimator-can-do) that no estimator can pass. The odds for a warning are as they were, so the case's grid with 0.17 Hz still fails for want of an alarm.
[Lower odds give false warnings](../ambient-false-rate.md), and even an ideal test needs 75 s in the median.

**Tried, and undone:** [an earlier date](../ambient-dates.md), which left what operators see as it was.

**Test.** `test_je4_*` in `tests/estimator/ambient/test_present.py`, and for the rest in `tests/known/test_ambient.py`.

**Cost.** It is that of JE42.
