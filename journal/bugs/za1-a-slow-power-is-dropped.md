# ZA1: a slow power is dropped

**Found by** the model that tested the answers and connectors.

**How it showed.** A long table had frequencies at 30 rows a second and MW at 2. A swing of 80 MW raised an alert with no MW, and no warning came. Release 0.7.0 raised the emergency.

**Cause.** `TimeGrid.beside` had slower rows interpolated, and each step over 0.26 s is a gap to the interpolation.

**Fix.** Rows that slow keep their own places on the grid, as in 0.7.0. They can size a swing that the frequency shows, but they are too few to find one, so a warning now names such lines as unwatched.

**Cost.** Rows that are too slow for a swing understate it. At one row a second, 40 MW at 0.7 Hz reads 4 MW, with that warning, where it had no figure before this fix.

**Test.** `test_za1_*` in `tests/phasor/readers/test_table_channels.py`.
