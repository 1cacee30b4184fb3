# VL2: a full disk stopped the first start after an upgrade

**Found by** the model that tested the fixes of the ledger and of access.

**Cause.** BK1's fix had to write the tokens into the copy that 0.7.0 had left.

**Fix.** If that write fails, a link to the copied tokens stands in, as 0.7.0 read them, until there is room.

**Test.** `test_vl2_…` in `tests/cluster/test_troubled_disks.py`.

**Cost.** None was measured.
