# VX1: `Orange_VA1_kV` was left out

**Found by** the model that tested the second fixes.

**Cause.** VI1's fix found `ang` inside a place's name.

**Fix.** Only whole words count.

**Test.** `test_vx1_…` in `tests/offline/test_ordinary_headings.py`.

**Cost.** None was measured.
