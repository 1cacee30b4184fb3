# SS15: a large area drops samples before it can spool them

**Found by** the model that ran the stress test.

**How it shows.** While the stores are away, an area that receives over about 1 MB a second drops samples, although its spool has room.

**Cause.** The shipper sheds what exceeds `IN_MEMORY_BYTES` before it is 1.5 s old, when it would be spooled.

**Open.** No fix has been tried.

**Test.** `test_ss15_*` in `tests/known/test_samples.py`, which is expected to fail.
