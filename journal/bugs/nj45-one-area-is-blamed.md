# NJ45: an alarm blamed one PMU for a swing that all areas report

**Found by** [the simulation](../simulation.md), on seed 8837. With f = 0, one area called a mode of 2% sustained, and the others poorly damped. The emergency said that only one area reports it.

**Cause.** An alarm took its areas from the largest of its swing's notices, and two tied.

**Fix.** If that notice has one area, the alarm has the areas of all the swing's notices. One area's word still gives the kind, as f = 0 allows.

**Test.** `test_nj45_*` in `tests/alarms/test_areas_named.py`.
