# XI8: a faster power gains a slow swing

**Found by** the model that tested the fixes to the inputs.

**How it showed.** The frequency had 10 rows a second, and MW 30. A swing of 40 MW at 9.3 Hz was also `sustained` at 0.70 Hz, with 40 MW. At 30 and 60 rows, one at 29.3 Hz was reported only at 0.70 Hz.

**Cause.** `Table.terminals` in `phasor/readers/table.py` takes the rows that fall on the frequency's grid, with no filter. `_sparse` gives only slower signals a grid of their own.

**Fix.** A faster MW or Mvar is read on its own grid, and then filtered. If that grid is shifted by 2 ms or more from the frequency's, it is first interpolated at its own rate, since merely moving it would turn the power against the angle that finds a source.

**Second fix.** A faster current was still thinned, so 40 MW at 9.3 Hz gave 37 MW at 0.70 Hz. Its power is now worked out on the current's grid too, with a slower voltage interpolated, and that gives 0.0 MW.

**Tests.** `test_xi7_xi8_` in `tests/phasor/test_round_trip.py`, and `test_xi8_` in `tests/phasor/readers/test_table_phases.py`.
