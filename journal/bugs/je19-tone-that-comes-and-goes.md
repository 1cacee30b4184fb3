# JE19: a tone that comes and goes makes a healthy mode read as poor

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_je19_*` in `tests/known/test_ambient.py`.

**Found by** the model that read the journal and the manual for flaws. The model that tested the answers reproduced it.

**How it shows.** A tone of 2 mHz, 0.008 Hz from a mode, is on for 60 s of each 120. On 7 of 8 grids, 8 to 57 records certify about 3% for a mode of 6 to 10%. Release 0.7.0 does so too.
Since the fix of JE47, one of those grids also raises an alert.

**Cause.** The tone is fitted as part of the mode. Its size varies, so it does not count as steady. Why it is not taken out as bursts was not traced.

**Fix.** It is open.

**Tried.** We lowered a burst's gains from 13.5 and 17 to 11 and 13, and its margin from 7.5 to 3. The misleading figures of two grids went from 8 and 29 to 11 and 32. Ten grids with true poor modes lost 6% of their figures, and one alarm.

**Test.** `test_je19_*` in `tests/known/test_ambient.py`.

**Worse** since [the second fitting](../ambient-tails.md#the-votes-network): one burst of a faint tone now leaves a lone area's vote on a mode of 5% at 3.1 ± 0.9%. That test is in `tests/estimator/ambient/test_ambient.py`.
