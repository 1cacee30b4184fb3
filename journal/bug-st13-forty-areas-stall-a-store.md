# ST13: areas within their limits stall a store

**Found by** the model that reviewed the storage code.

**How it shows.** Forty lying areas can stall a store while they keep to their limits.

**Cause.** A listing scans all of an area's tiny batches for one instant, and is charged a fixed price.

**Open.** No fix has been tried.

**Test.** `test_st13_*` in `tests/known/test_samples.py`, which is expected to fail.
