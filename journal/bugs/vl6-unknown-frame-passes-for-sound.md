# VL6: a flipped bit in the type of a frame of etcd's log passed the check

**Found by** the model that tested the fixes of the ledger and of access.

**Cause.** No CRC covers the type, and etcd refuses an unknown one at its next start.

**Fix.** An unknown type is damage.

**Test.** `test_vl6_…` in `tests/cluster/test_troubled_disks.py`.

**Cost.** None was measured.
