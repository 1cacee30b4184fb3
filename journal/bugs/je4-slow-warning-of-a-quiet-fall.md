# JE4: a sudden fall on a quiet grid is slow to show

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** After a fall to 1.5%, 4 of 7 grids still certified about 10% a minute later. A mode of 0.17 Hz had no alarm in 240 s.

**Cause.** The figure stood until there was nearly enough evidence for a warning. A mode also shows its fall only as load noise builds it up, which takes longer the slower it is.

**Fix.** The figure now gives way to [a second, wary chain](../ambient-wary-figures.md). On the first 8 grids, the last old figure is dated at most 18 s after the fall, where it was 72 s. One of 12 other grids still had 98 s.
Dating it one piece earlier was not enough. It is now [dated where later samples bear it out](../ambient-dates.md), which bounds the chance of a date after the fall.
It stays open for the delay. The old figure is still served with its earlier date, so it is not right for the end of its samples, as 0.7.0 promised. [No estimator can be](../ambient-wary-figures.md#what-no-estimator-can-do), but ours is about 40 s behind that bound.
The odds for a warning are as they were, so the case's grid with 0.17 Hz still has no alarm in time. [Lower odds give false warnings](../ambient-false-rate.md), and even an ideal test needs 75 s in the median.

**Test.** `test_je4_*` in `tests/estimator/test_ambient_present.py`, and for the rest in `tests/known/test_ambient.py`.

**Cost.** It is that of JE42.
