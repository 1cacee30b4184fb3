# SS15: a large area drops samples before it can spool them

**Found by** the model that ran the stress test.

**How it shows.** While the stores are away, an area that receives over about 1 MB a second drops samples, although its spool has room.

**Cause.** The shipper sheds what exceeds `IN_MEMORY_BYTES` before it is 1.5 s old, when it would be spooled.

**Fix.** The shipper keeps 8 s of samples at `area_bytes_per_s` in memory, and takes 1 s of them off the spool at once. Both had been fixed sizes, which suited only the default rate.

**Test.** The last in `tests/archive/test_shipping.py`.

**Cost.** While the stores are away, up to 4 MB of batches in memory at the default rate, where it was 2 MiB.
