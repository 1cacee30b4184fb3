# YE2: a table's Line B is dropped

**Found by** the model that tested the third fixes to events and inputs.

**How it showed.** With `Line A` and `Line C` switched off, a swing of 37 MW on `Line B` read 0.04 MW.

**Cause.** The fix of YA5 left currents to their names wherever the streams' rule gave no verdict. A table has no later frames to wait for.

**Fix.** Such currents go by 0.7.0's rule for tables again: they are lines unless they are about 120 degrees apart.

**Cost.** None.

**Test.** `test_ye2_*` in `tests/phasor/readers/test_table_phases.py`.
