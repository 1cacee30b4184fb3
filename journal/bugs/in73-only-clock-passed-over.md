# IN73: a file's only clock was passed over for a time error

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** A table with `Logged at` and `Time Error` was refused with "it has 8.973e+04 samples a second".

**Cause.** The fix for IN10 dropped a clock of arrival for any column of numbers with a time's name.

**Fix.** The numbers must be Unix times, or run one way at a clock's pace.

**Test.** `test_in73_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** None was seen.
