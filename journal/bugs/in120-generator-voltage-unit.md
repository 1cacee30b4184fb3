# IN120: a generator's voltage without a unit took its bus's unit

**Found by** a model that tested the fixes of the file readers.

**How it showed.** A swing of 60 MW read as 1,000 MW, or as `quiet` with its power left out.

**Cause.** The fix of CL54 took any voltage under 4% of its station's highest for dead, and gave it that one's unit and doubt.

**Fix.** Only noise borrows a unit. A steady voltage keeps its own. One over 30 beside a far higher one in volts is unclear, and gives no power, with a warning.

**Test.** `test_in120_*` in `tests/phasor/readers/test_plain_tables.py`.

**Ended by** [the signal map](../signal-map.md). A steady small voltage beside volts is refused until the map gives its unit. `tests/phasor/readers/test_plain_tables.py` shows it.
