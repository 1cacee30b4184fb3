# YA4: Mvar that is faster than its MW is thinned

**Found by** the model that tested the answers and connectors.

**How it showed.** A wide table had Mvar in all 30 rows a second, and MW in every third. A swing of 15 Mvar at 9.3 Hz was reported only at 0.7 Hz. Release 0.7.0 does the same.

**Cause.** `Table._power` kept Mvar only where there was MW, and `terminals` put both on the slower grid.

**Fix.** A metered Mvar is read wherever it is given, and on its own grid.

**Cost.** None.

**Test.** `test_ya4_*` in `tests/phasor/readers/test_table_phases.py`.
