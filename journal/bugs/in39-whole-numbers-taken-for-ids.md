# IN39: a column of whole numbers got a table with rounded stamps refused

**Found by** the second tester of the input fixes, a model.

**How it showed.** A heartbeat bit, a flickering value or a falling frame number was said to name several stations. The fix for IN31 caused it.

**Cause.** The guess rested on that column alone, and was not checked against the frequencies.

**Fix.** At each row whose id changes, the frequency is compared with the row before and with the last row of the same id. Under headings that name stations, the table is refused only if the same id fits clearly better. A single frequency is read if the row before fits clearly better. A frame number may fall. Comparing the mean step over all rows was tried, and read four true stations as one.

**Test.** `test_in39_*` in `tests/offline/test_user_files.py`, and the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** A single frequency that is only noise, beside such a column, still needs `--rate`, because it cannot show whether it is one station.
