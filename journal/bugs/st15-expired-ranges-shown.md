# ST15: `acknowledged` showed ranges that had expired

**Found by** the model that reviewed the storage code.

**How it showed.** After `retention_s` was raised, and for a second after all stores restarted, the ranges included samples that had been deleted.

**Cause.** Expiry deleted whole rows only, so an unbroken range kept its first start. Only a number in memory hid that.

**Fix.** It came with that of [ST2](st2-clock-ahead-deletes-samples.md). Expiry cuts a range that began earlier, and the first slot is kept on disk.

**Test.** `tests/archive/test_expired_ranges.py`.
