# IN29: `--rate` no longer rescued a file with poor times

**Found by** the tester of the input fixes, a model.

**How it showed.** With times of 0, 0.03, 0.06 and `--rate 30`, a 0.400 Hz mode was certified as 0.444 Hz. Sample numbers, a clock's digits and rounded day numbers were refused or misread. So was a DataFrame whose default index had a name.

**Cause.** Since the fix for IN4, times are used even with `--rate`, but few of their forms were known, and only an even grid was compared with the rate. A named default index became a column.

**Fix.** Times that rise by exact multiples of one step count rows, if that step is 1 or within 15% of the rate's. Otherwise they are refused. The rate also shows a unit of minutes, hours or days, and a clock's digits are followed over the minute. An index that is a plain range is a column only if it is named as a time and its step is not 1. Ignoring the times again was not taken, because that closes up absent rows.

**Test.** `test_a_rate_rescues_poor_times` and the tests after it in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** Some files that 0.5.0 read by counting rows are still refused: fractions of a second alone, a step that is over 15% off, and coarse day numbers with absent rows.
