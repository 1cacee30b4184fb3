# CL59: one frame of absent data undid the fix of CL41

**Found by** a model that tested the clients and connectors.

**How it showed.** After one frame with STAT 0x8000, 13 s from a second change to the fall of the bit were acknowledged with the old scale.

**Cause.** The standard's mark of absent data has no change bit, and was taken for a bit that had fallen.

**Fix.** Such a frame does not end a station's earlier change.

**Test.** `test_cl59_*` in `tests/archive/test_second_changes.py`.
