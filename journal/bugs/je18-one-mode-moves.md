# JE18: after one mode moves, its old frequency is certified for minutes

**Found by** the model that read the journal and the manual for flaws. The model that tested the answers reproduced it.

**How it showed.** A mode stepped from 0.482 to 0.424 Hz, and 34 later figures misled. The last was 0.459 Hz, dated 264 s after the step.

**Cause.** A well damped mode is about as wide as such a move, so one mode alone shows it slowly. The figure was dated by the newest samples all the same.

**Tried, and undone.** [A figure's date](../ambient-dates.md) also needed later samples to rule out a move of 0.05 Hz. On 10 tuning grids, misleading figures fell from 33 on 6 grids to 18 on 3.
It is open. Even then, a new model that spans the move fits one peak between the two frequencies, and the samples bear that out.

**Tried.** A move of 0.04 Hz gave 20. With it, the first two cases fell from 34 and 16 figures to 10 and 0.

**Test.** `test_je18_*` in `tests/known/test_ambient.py`.
