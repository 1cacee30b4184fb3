# VI2: `I FEEDER L1` to `L3` became three lines, with false powers

**Found by** the model that tested the fixes of the readers.

**Cause.** OU5's fix knew only A, B and C as a voltage's phases.

**Fix.** Every set of phases counts, and only A to C can letter equipment.

**Test.** `test_vi2_…` in `tests/offline/test_ordinary_headings.py`.

**Cost.** None was measured.
