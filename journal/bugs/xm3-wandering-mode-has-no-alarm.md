# XM3: a poor mode whose frequency wanders has no alarm

**Open again,** since [the learned ambient series](../ambient-learned.md) replaced the fix below. The votes read about 3.5% with wide errors, and their odds stay under those of a warning. The test is `test_xm3_*` in `tests/known/test_ambient.py`.

**Found by** the model that tested the later fixes to the ambient estimate.

**How it showed.** A mode of 2% wandered by 0.03 Hz rms. On 1 of 12 grids it had no figure and no alarm in 900 s, where 0.7.0 had 48 figures and an alarm.

**Cause.** The wary chain lifted the top of its interval, by `risen` in `_allowing_for_change`. That chain reads the wandering as damping: a mended vote passed the tracker by, but its `wary_pcts` did not.

**Fix.** Where a vote passes the tracker by, its `wary_pcts` are at most that vote. They can still hint at a fall.
On 20 new grids whose mode of 2% wandered by 0.04 Hz, 19 had a figure, where 7 had. With 7%, 14 had one before and after, and none was under 5%. The first case has 43 figures, and its alarm at 648 s, as in 0.7.0.

**Cost.** A wandering mode's interval does not widen towards a true cure.

**Test.** `test_xm3_*` in `tests/known/test_ambient.py`.
