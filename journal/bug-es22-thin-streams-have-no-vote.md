# ES22: lossy and slow sources lose the answers that 0.5.0 gave

**Found by** the model that tested the fixes of the estimates.

**How it shows.** On 4 seeds of one ringdown, with `analyze`, 0.5.0 published no wrong mode from any of these. With every third sample known, it published 113 right modes, and this release none. With 55% of the samples lost at random, it was 119 and 54. With six values a second, each repeated, it was 144 and none. With whole samples it is 153 and 146. Release 0.5.0 does not have it.

**Cause.** `conditioning.is_current` (ES2) asks for half of the last 4 s of samples, and not for samples that reach the window's end. `_is_stepped` (ES8) leaves out every source under 10 values a second, even if it is fast enough for the band.

**Open.** No fix has been tried.

**Test.** `test_es22_*` in `tests/known/test_estimates_after_fixes.py`, which is expected to fail.
