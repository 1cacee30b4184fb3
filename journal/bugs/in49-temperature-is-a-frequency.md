# IN49: `Ash Temp F` and `Freq Bias` became stations

**Found by** the model that fixed IN80, among the cases of the model that found it.

**How it showed.** Near 59, either gave a false split and a false swing.

**Cause.** A last letter F, or a first word Freq, was enough.

**Fix.** A bare F does not count in a column that extends the name of a station whose frequency is spelled out. Its values then decide. A bias, a set point and a schedule are known as other quantities.

**Test.** `test_in49_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** None.
