# ZA5: a voltage misses a station named by its level

**Found by** the model that tested the answers and connectors.

**How it showed.** `Voltage S0 230 kV` did not join `Frequency S0 230 kV`. All twelve voltages went to one area, so a swing of 3% was never confirmed.

**Cause.** The kV stayed in the frequency's station, but was taken for the voltage's unit.

**Fix.** `_read_levels` puts it back if a frequency's station then has that very name.

**Test.** `test_za5_*` in `tests/phasor/readers/test_table_channels.py`.
