# AD17: a small island's notice comes and goes

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** An island of up to f areas lacks its `split` notice in about one window of eight. In the test, 35 windows of 40 have it.

**Cause.** `_follow_the_grid` in `certify/split.py` judges each window alone. An island whose frequency happens to change as the grid's does is taken for wrong clocks.

**Open.** No fix has been tried. The false `split` that wrong clocks can cause is not in this test.

**Test.** `test_ad17_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
