# VM3: a poor figure outlasts its cure

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_vm3_*` in `tests/known/test_ambient.py`.

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** A disturbance left a mode of 2% with 10%. On 2 of 2 seeds the old damping was still certified, as 2.8% with dates up to 82 s after it. Release 0.7.0 gave 46 s on that seed.

**Cause.** Only the wary chain hears of a blow, and it could only lower an interval.

**Fix.** After a blow, a poor vote keeps its date from before it, while the wary chain gives a cure a chance of 5%. That chain can also raise an interval's top.
On 20 new grids, misdated figures fell from 223 on 18 grids to 15 on 4. It stays open in part: a cured mode that swells by chance just afterwards bears the old figure out.

**Test.** `test_vm3_*` in `tests/estimator/ambient/test_present.py`, and for the rest in `tests/known/test_ambient.py`.

**Tried.** Withholding the figure at each blow was not built, since it would start an alarm's wait of three minutes again.

**Cost.** After a fault that cures nothing, the poor figure can be too old to be `current` until new samples bear it out. Alarms do not go by that date.
