# JE18: after one mode moves, its old frequency is certified for minutes

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_je18_*` in `tests/known/test_ambient.py`.

**Found by** the model that read the journal and the manual for flaws. The model that tested the answers reproduced it.

**How it showed.** A mode stepped from 0.482 to 0.424 Hz, and 34 later figures misled. The last was 0.459 Hz, dated 264 s after the step.

**Cause.** A well damped mode is about as wide as such a move, so one mode alone shows it slowly. The figure was dated by the newest samples all the same.

**Tried, and undone.** [A figure's date](../ambient-dates.md) also needed later samples to rule out a move of 0.05 Hz. On 10 tuning grids, misleading figures fell from 33 on 6 grids to 18 on 3.
Even then, a new model that spans the move fits one peak between the two frequencies, and the samples bear that out.

**Tried.** A move of 0.04 Hz gave 20. With it, the first two cases fell from 34 and 16 figures to 10 and 0.

**Fix, in part.** The same test now ends the span of a vote over 5%, so the figure is withheld while the latest samples favour a move of 0.05 Hz. A poor vote is left alone, since alarms need its figure.
On 10 tuning grids, a log likelihood of 3 took the misleading figures from 96 to 71, and one of 1.5 to 22. On 12 new grids, 1.5 took them from 88 on 10 grids to 18 on 5. On 8 days of `switching-fall`, this and the larger error of JE5 took them from 83 to 33, with the same alarms. It stays open for the rest.

**Cost.** On [24 ordinary days](../ambient-dates.md#measured-again), 52% of the time has a figure, where 55% had. No alarm changed on those, or in 16 falls and 16 slides.
Of 180 single votes on steady modes, 4 had the hint by chance, and 5 when all loads grew. So `test_loads_that_all_grow_change_no_mode`, which wants every span whole, runs without it.

**Test.** `test_je18_*` in `tests/known/test_ambient.py`, and for the rest in `tests/known/test_ambient.py`.
