# IN71: a low voltage without a unit was read as kV

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** 277 V gave an emergency of 83 MW for a true 0.08 MW.

**Cause.** Any bare voltage from 2 to 2,000 was surely in kV.

**Fix.** The values cannot tell 277 V from 277 kV. So a bare voltage within 6% of a standard low voltage, or over 550, gives no power, as a current in the same doubt does. The warning names the column and asks for its unit. Doubting every bare voltage was tried, and would also take the power from 133 and 199 kV, which no low-voltage grid has.

**Test.** `test_in71_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** Bare voltages in kV need `(kV)` if they are near those levels, as 127, 231 and 289 kV to neutral are. Secondary volts near 66 are still read as kV if their current is headed `(A)` or is over 30.
