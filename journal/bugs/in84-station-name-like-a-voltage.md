# IN84: a station named `Plant U12` lost its power

**Found by** the third model that tested the clients and connectors.

**How it showed.** Its emergency of 60 MW read as an alert of 12 MW elsewhere. Release 0.5.0 was right.

**Cause.** The fix of IN70 looked for a voltage between phases in the column's whole name.

**Fix.** The station's own name is left out of that search.

**Test.** `test_in84_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** None.
