# VL3: an old copy of the folder of `init` brought a revoked token back

**Found by** the model that tested the fixes of the ledger and of access.

**Cause.** A new machine took the bundle's tokens without heeding its list of revoked ones.

**Fix.** The list of the bundle in force counts too.

**Test.** `test_vl3_…` in `tests/cluster/test_troubled_disks.py`.

**Cost.** None was measured.
