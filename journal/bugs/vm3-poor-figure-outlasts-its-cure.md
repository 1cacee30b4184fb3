# VM3: a poor figure outlasts its cure

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** A disturbance left a mode of 2% with 10%. On 2 of 2 seeds the old damping was still certified, as 2.8% with dates up to 82 s after it. Release 0.7.0 gave 46 s on that seed.

**Cause.** By the code, only the wary chain hears of a blow, and it can only lower an interval.

**Fix.** It is open.

**Test.** `test_vm3_*` in `tests/known/test_ambient_changes.py` is expected to fail.
