# JE29: a calm grid in two decimals raises alarms about the monitor

**Found by** a model that read the journal and the manual, and then tried it.

**How it shows.** With frequencies in two decimals and no angle, every area was `silent` on 2 of 2 calm grids, which raised `unseen` and `blind`.

**Cause.** Such a frequency rests on one value, just as a frozen sensor's does.

**Fix.** It is open, and none has been tried. A map could state the step, so that a resting sensor vouches for swings larger than that.

**Test.** `test_je29_` in `tests/known/test_swings.py`.
