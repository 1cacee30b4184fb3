# VL4: a damaged file of added tokens locked everybody out

**Found by** the model that tested the fixes of the ledger and of access.

**Cause.** BK1's fix put a machine's own tokens in a file that no bundle replaces.

**Fix.** Only that file's tokens are refused, and the log says why.

**Test.** `test_vl4_…` in `tests/cluster/test_troubled_disks.py`.

**Cost.** None was measured.
