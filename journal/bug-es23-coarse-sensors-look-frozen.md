# ES23: coarse sensors on a calm grid raise `unseen` and `blind`

**Found by** the model that tested the fixes of the estimates.

**How it shows.** The frequencies of a calm grid were rounded to 10 mHz, or stored with a dead band of 5 mHz. With `analyze` on 4 seeds, 51 windows of the first kind and all 204 of the second said `too_few_areas`, and none did in 0.5.0. One rounded recording of two raised `unseen` and `blind`. Without the rounding there was no alarm. The test's grid has no slow wander, so a real one would show it less. Release 0.5.0 does not have it.

**Cause.** `Mended.live_s` (ES8) counts a sensor that has not moved for 28 s as having measured nothing. Such a sensor cannot be told from a frozen one by its frequency alone, so a refusal may be all that is possible.

**Open.** No fix has been tried.

**Test.** `test_es23_*` in `tests/known/test_estimates_after_fixes.py`, which is expected to fail.
