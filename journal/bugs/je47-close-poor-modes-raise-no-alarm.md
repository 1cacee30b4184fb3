# JE47: two close, poorly damped modes can raise no alarm

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_je47_*` in `tests/known/test_ambient.py`.

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** With two modes of 3% that lay 0.03 to 0.05 Hz apart, 6 of 10 grids had no alarm in 20 minutes.

**Cause.** One resonance over two peaks is too wide, and so reads too safe. It leaves too little unexplained for the search to add a second.

**Fix.** A peak that may be poor is also fitted as two, which stand if they do not overlap, and gain 3.5 in log likelihood. On ten grids of each kind, one mode gained under 2 in the median pair, and two gained 3.6 to 13.6.
On 24 new grids, watched from 800 to 1,180 s, 14 had an alarm where 9 had, and none lost one.
On three silent grids, both modes were then certified at 3 to 4%, but with tops of 5 to 6%, and an alarm needed a top under 5%. A figure under 4% with a top under 6% now counts too. By P4, liars cannot bring a healthy figure there.
On 10 tuning grids, that took the alarms from 0 to 6, and a top under 5.5% gave 4. It stays open for the rest, which do not read so for three unbroken minutes.

**Test.** `test_je47_*` in `tests/known/test_ambient.py`, and for the rest in `tests/known/test_ambient.py`.

**Tried.** Keeping halves that overlap gave 85 votes for 60 modes whose drives were closely correlated.

**Cost.** The wrong figures of [JE19](je19-tone-that-comes-and-goes.md) now raise a false alert on 1 grid of 8. We judged the silence worse, since it takes no tone.
One more fit for each poor peak with each model. Of 24 grids with one poor mode, 3 listed a fourth mode at times, where 2 had. Even with overlapping halves, warnings after 16 falls came at the same times.
