# IN80: `F1_P` beside `F1_Freq` was a frequency

**Found by** the third model that tested the clients and connectors.

**How it showed.** Six feeders gave twelve areas and a false split. Release 0.5.0 has it too.

**Cause.** An F before a digit counted as the word for frequency. The fix of IN65 had ended that only for known endings.

**Fix.** If `F1` is a station with a frequency, its other columns have no label, and their values decide.

**Test.** `test_in80_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** None.
