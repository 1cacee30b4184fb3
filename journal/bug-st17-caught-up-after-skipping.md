# ST17: a store that skipped batches has caught up

**Found by** the model that reviewed the storage code.

**How it shows.** A store with a small disk can skip batches, and say that it has caught up.

**Cause.** Repair drops what an area's share has no room for, and its cursor moves past it for good.

**Open.** No fix has been tried.

**Test.** `test_st17_*` in `tests/known/test_samples.py`, which is expected to fail.
