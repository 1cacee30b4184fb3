# ES13: forgers with an offset were neither excluded nor named

**Found by** the model that tested the estimates.

**How it showed.** Forgers who added 30 mHz to their frequency were neither excluded nor named.

**Cause.** Every area that was off the grid's frequency was spared from judgement, but only some of those get a `split` notice.

**Fix.** Only the areas that a `split` notice names are spared.

**Test.** `test_es13_*` in `tests/estimator/test_under_attack.py`.

**Cost.** An area with a wrong clock is judged like any other.
