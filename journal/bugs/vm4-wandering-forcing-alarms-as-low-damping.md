# VM4: a wandering forcing alarms as low damping

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_vm4_*` in `tests/known/test_ambient.py`.

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** All modes had 8% or more, and a forcing of 2 to 3 mHz wandered by 0.03 Hz rms about a faint one. About 2% was certified there, as in 0.7.0. That now raises "Low damping", whose advice is to cut the transfer, on two seeds where 0.7.0 did not.

**Cause.** A lack of memory in `_tone_witnesses` was suspected, wrongly. A tone that strays far is fitted as two or more resonances of slightly different shapes. The blend that draws out one
cancels the others, so its size varies as a mode's does. On one grid, pairs that fitted one peak found a steadiness of 9.5 deviations, and pairs that fitted two found -0.4.

**Fix.** Steadiness is also measured on the whole band about the peak, in one area. On 20 new grids, figures wholly under 5% fell from 871 on 13 grids to 35 on one. The fix of JE47 made that 51, on the same grid, which had 66 before either fix.
It stays open in part: that forcing was about as large as the load noise and wandered by 0.04 Hz.

**Test.** `test_vm4_*` in `tests/estimator/ambient/test_forcing.py`, and for the rest in `tests/known/test_ambient.py`.

**Tried.** Judging every peak by its band took the vote from a true mode 0.06 Hz from a tone. So the band does not count beside a tone that is steady by itself.
The mode's own resonance turns the wandering into changes of size, so we also measured steadiness on a flat band, and on three that were whitened in part or wholly.
On 12 grids of each kind, such forcings had medians of 1.3 to 1.8 deviations, and true modes of 2.5% reached 1.6 to 2.0. None of them parts the two.

**Cost.** On 20 grids with a true mode of 0.7 to 3.5%, there were 1,163 figures where there had been 1,168, with the other fixes of the same change. One record had `forced_or_undamped`.
