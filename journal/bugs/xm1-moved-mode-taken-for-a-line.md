# XM1: a mode that moves far as it falls loses its warning

**Open again,** since [the learned ambient series](../ambient-learned.md) replaced the fix below. A new sharp peak far from any earlier mode is nearly always a tone in the training, so the votes doubt that it is a mode. The test is `test_xm1_*` in `tests/known/test_ambient.py`.

**Found by** the model that tested the later fixes to the ambient estimate.

**How it showed.** A mode went from 0.5 Hz and 10% to 0.4 Hz and 1%. On two seeds, 0.7.0 raised "Low damping" after 124 and 108 s. Now one took 396 s, and the other had none in 400 s.

**Cause.** The fix of UW2 took out any line over 0.08 Hz from every known mode, in `without_far_lines`. The moved mode was such a line, and the chain that warns no longer heard it.

**Fix.** `without_far_lines` is removed.

**Test.** `test_xm1_*` in `tests/estimator/test_ambient_present.py`.
