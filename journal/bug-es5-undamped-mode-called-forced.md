# ES5: an undamped mode is called forced

**Found by** the model that tested the estimates.

**How it shows.** A faint natural mode that has lost its damping can be called forced.

**Cause.** The track forgets that the mode was rung, and `_kind` in `certify/kind.py` calls any level swing of unknown origin forced.

**Open.** No fix has been tried.

**Test.** `test_es5_*` in `tests/known/test_estimates.py`, which is expected to fail.
