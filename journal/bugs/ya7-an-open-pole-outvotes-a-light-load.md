# YA7: three unbalanced seconds make three lines of one

**Found by** the model that tested the answers and connectors.

**How it showed.** A line's phases carried 25 A for 37 s, and a full load with one pole open for 3 s. They became three terminals. The fix of XI6 caused it.

**Cause.** Each frame's verdict counted by the square of its current, up to 100 A.

**Fix.** It counts by the current itself.

**Cost.** Induced currents of 15 A outvote a load that lasts under an eighth of a file, in place of a fortieth.

**Test.** `test_ya7_*` in `tests/phasor/readers/test_table_phases.py`.
