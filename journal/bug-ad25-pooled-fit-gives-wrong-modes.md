# AD25: the pooled fit gives modes that the grid does not have

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** On eight ringdowns from ANDES and TOPS, 5 of the 20 modes of `analyze --pooled` are over 0.03 Hz or 2 points from every true mode.

**Cause.** It has not been traced. The fit withholds nothing, and says that it is not certified.

**Open.** No fix has been tried. The test skips without those recordings.

**Test.** `test_ad25_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
