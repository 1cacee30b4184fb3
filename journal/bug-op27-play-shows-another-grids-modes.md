# OP27: the ambient history of another grid is kept

**Found by** the model that tested the operator's tools.

**How it shows.** `up --play` publishes the ambient modes of whatever grid last ran in its folder. After six minutes of a simulated grid, a recording of 70 s was given that grid's three modes. The test looks only at whether the history is kept.

**Cause.** An area loads `ambient.trace` whatever its source was, and `up` changes the source without clearing it.

**Open.** No fix has been tried.

**Test.** `test_op27_*` in `tests/known/test_up.py`, which is expected to fail.
