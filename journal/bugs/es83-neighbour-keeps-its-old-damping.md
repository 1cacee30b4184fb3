# ES83: a faint mode beside a louder one was published at its old damping

**Found by** the model that tested the third fixes to the estimator. No release had it.

**How it showed.** A faint mode 0.07 Hz from a healthy one fell to 0.5%, and was published at 6.1 ± 1.3% over 5 s later. In 45 recordings the readings that were too safe went from 2 to 5.

**Cause.** The rule for sidebands ([CO14](co14-second-disturbance-gives-wrong-modes.md)) had gained an exemption: from its third reading, a peak that two thirds of the areas read to 2 points was published. So faint a mode shows no signs of a fall.

**Fix.** The exemption is undone, and the three readings are withheld again. Other stale figures remain ([ES1](es1-old-damping-after-a-fall.md)).

**Test.** `test_a_rough_peak_beside_a_louder_mode_is_withheld_however_many_read_it` in `tests/estimator/certify/test_kind.py`. It replaces the test that asked for the exemption.

**Cost.** With the fixes of ES80 to ES82, [44 core grids](../estimates-after-the-third-fixes.md) answer 92.1% under attack, for 92.5%.

## In release 0.7.0

The rule for sidebands is gone, and such a peak is published if most areas read it well enough. On 30 new recordings of this story, 4 of 259 windows from 5 s after the fall were stale, and 3 in release 0.6.0. `bench/traps/neighbours.py` has the story.
