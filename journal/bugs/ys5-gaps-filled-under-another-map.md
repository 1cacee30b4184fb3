# YS5: gaps of the first half are filled under another map

**Fixed.** A pair's frames are read under one map ([the reasons](../replay-remarks.md)). The tests are in `tests/archive/test_remarks.py`.

The rest of this file is as of release 0.8.0.

**Found by** the model that tested the fixes to the samples.

**How it showed.** Only the first half had a map that reversed a current, and its link lost 10 frames every 2 s. A replay jumped between +300 and -300 MW 39 times in 40 s, and `analyze` raised three emergencies.

**Cause.** `archive/reader.py` fills the gaps with the frames of the standby, under the map of the standby.

**Open.** No fix has been tried.

**Test.** `test_ys5_*` in `tests/known/test_samples.py`, which is expected to fail.
