# VL5: no token worked after the copy in force was deleted

**Found by** the model that tested the fixes of the ledger and of access.

**Cause.** The running service took the bundle again only if it had changed.

**Fix.** It also does so when its copy has changed.

**Test.** `test_vl5_…` in `tests/cluster/test_troubled_disks.py`.

**Cost.** None was measured.
