# XM1: a mode that moves far as it falls loses its warning

**Fixed** a second time. The first learned votes had seen too few such falls, and took the new peak for a tone. [They now have hours of their own](../ambient-tails.md#the-votes-network). On 16 grids, 15 warn where 4 did.

**Found by** the model that tested the later fixes to the ambient estimate.

**How it showed.** A mode went from 0.5 Hz and 10% to 0.4 Hz and 1%. On two seeds, 0.7.0 raised "Low damping" after 124 and 108 s. Now one took 396 s, and the other had none in 400 s.

**Cause.** The fix of UW2 took out any line over 0.08 Hz from every known mode, in `without_far_lines`. The moved mode was such a line, and the chain that warns no longer heard it.

**Fix.** `without_far_lines` is removed.

**Test.** `test_xm1_*` in `tests/estimator/ambient/test_present.py`.
