# CL71: a line's own dead voltage hid its swing

**Found by** a model that tested live streams after the fixes of CL54 and CL61 to CL63. No release had this bug.

**How it showed.** `EAST V1` was dead with 1.5 kV left. `EAST I1` read 5 MW for 400, and its swing of 60 MW got no notice.

**Cause.** A voltage with the current's name counted as live from 1 kV, for the sake of low-voltage feeders.

**Fix.** In frames, that limit holds only if the voltage is the main one, or its name shows a low level. Otherwise it is 5 kV, as for any voltage.

**Test.** `test_cl71_*` in `tests/phasor/test_open_lines.py`.

**Cost.** The size alone does not tell a dead voltage of 1 to 5 kV from a live one, so two cases of CL54 are open. A live one whose name shows no low level gives way to one 25 times as high. A dead one is still used in a table, or as the main voltage, or under such a name. `tests/known/test_voltages.py` shows both.
