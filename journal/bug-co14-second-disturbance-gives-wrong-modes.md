# CO14: a second disturbance gives wrong modes

**Found by** the model that tested the core.

**How it shows.** A second disturbance during a ringdown can give modes that the grid does not have, such as −9.6% for a true 8.7%. On 25 seeds, 6 of 1,143 modes misled after a second fault, 2 of 740 after a second trip, and 22 of 1,085 after a plant's burst.

**Cause.** It was not confirmed. The areas' test of the model seems to miss the second onset, and all make the same fit across it. `_follow` in `certify/survey.py` distrusts only a stray reading with a large error.

**Fixed in part.** Most of the false modes were sidebands: a loud mode that is struck again is split by some areas into two or three poles. `tracks.is_a_sideband` withholds a peak under 10% that was never read to 0.8 point, within 0.125 Hz
of a swing that is 1.5 times as large and has more witnesses. A faint, rough reading that grows is no longer published either. On the tester's 75 seeds, which were used in the work, the wrong modes fell from 20 to 13 of about 2,900.

**Still open.** A burst at a mode's own frequency feeds the mode smoothly, and reads as less damping, such as 2.5% for 6.4%. While the burst is inside the span, that is also what a passing fall in damping would give. Local modes can read too low as well.

**Tried.** Asking that a sideband have at most 0.8 of its swing's witnesses saved one answer of 472, and let PC13's case through.

**Test.** `tests/estimator/test_stories.py`. `test_co14_*` in `tests/known/test_estimates.py` is still expected to fail.

**Cost.** About 2 in 100 published modes are lost, nearly all of them too rough to count as answerable.
