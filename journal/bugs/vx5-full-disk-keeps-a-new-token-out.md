# VX5: full disk keeps a new token out

**Found by** the model that tested the second fixes.

**How it shows.** While a machine's disk is full, a bundle's new tokens do not work there.

**Cause.** Since BK1's fix, only a bundle's revocations take effect without a write.

**Fix.** An empty file still fits, so its name gives the checksum of the tokens in a bundle that has passed every check. Gateways also read the copied tokens while they have that checksum. A refused bundle leaves no such mark, so BK1 stays fixed. Memory would not do, since the gateway is another process.

**Test.** `test_vx5_` in `tests/cluster/test_troubled_disks.py`.
