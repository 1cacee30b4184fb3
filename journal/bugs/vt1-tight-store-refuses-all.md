# VT1: a nearly full store refused every area while it had room

**Found by** the model that tested the fixes of the stores.

**Cause.** JS21's fix kept each area's own fifth, and its equals' needs, from areas within their shares.

**Fix.** Within its share, an area leaves room only for far smaller ones.

**Test.** `test_vt1_…` in `tests/archive/store/test_tight_disk.py`.

**Cost.** None was measured.
