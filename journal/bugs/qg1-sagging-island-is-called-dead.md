# QG1: an island whose voltage sags is called dead

**Found by** a model that reviewed [the rule for opened lines](../dead-lines.md), before it was released.

**How it showed.** Four of ten areas parted from the grid. Their frequency fell by 1.5 Hz within seconds, and their voltage settled 13% lower. They counted as dead until that start had left the window, so the `split` emergency came after 34 s in place of 8 s. A swing of 80 mHz in the island was 22 s late.

**Cause.** After a jump in frequency, any voltage under nine tenths of its level counted as fading.

**Fix.** The voltage must also be under half of its level, or still be falling by 5% a second. An island whose voltage collapses so far or so fast still looks like an opened line.

**Tests.** `test_qg1_*` in `tests/phasor/test_liveness.py`.
