# XI7: a slower Mvar gains a swing

**Found by** the model that tested the fixes to the inputs.

**How it showed.** MW had 30 rows a second, and Mvar 10. A swing of 40 Mvar at 3.1 Hz came with a false `sustained` one of 7 Mvar at 6.89 Hz, which 0.7.0 did not give.

**Cause.** `Table.at_own_rates` in `phasor/readers/table.py` puts a terminal on the grid of `Terminal.lead`, which is its MW, so the Mvar is still interpolated.

**Fix.** A line's MW and Mvar are each searched for fast swings on their own grid. The line still counts once towards the area's rate.

**Tests.** `test_xi7_` in `tests/phasor/test_round_trip.py`.
