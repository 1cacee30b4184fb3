# JE1: a safe figure is still published after the damping has fallen

**Found by** the model that read the journal and the manual for flaws that the known issues left out. It is [ES1](es1-old-damping-after-a-fall.md) again.

**How it showed.** After 88 new falls, 45 stale figures were published in the first 4 s, 16 in the next 3 s, and 10 after that.

**Cause.** A fit weighs a ringdown's loud first seconds most. If the mode has nearly died away when its damping falls, the rest of the window hardly shows the fall.

**Fix.** It is open: a real attempt failed. [Rival fits and stricter doubts](../shared-errors.md#a-stricter-doubt-of-a-fall) were tried. The best removed 6 of 26 stale figures on new seeds, and cost up to a third of the readings.

**Test.** `test_je1_*` in `tests/known/test_damping.py` is expected to fail.
