# ES13: forgers with an offset are neither excluded nor named

**Found by** the model that tested the estimates.

**How it shows.** Forgers who add 30 mHz to their frequency are neither excluded nor named. The published figures stay within P4.

**Cause.** `_weigh_estimates` in `estimator/solve.py` judges no area that looks like an island, but `split_notices` gives no notice to up to f such areas if they follow the grid's changes.

**Open.** No fix has been tried.

**Test.** `test_es13_*` in `tests/known/test_estimates.py`, which is expected to fail.
