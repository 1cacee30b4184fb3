# ZA7: an angle in brackets is read as a voltage

**Found by** the model that tested the answers and connectors.

**How it showed.** `Voltage (angle)` before `Voltage (magnitude)` was watched as the voltage. That hid a swing of 3%, or gave a false one of 2%. Release 0.7.0 does the same.

**Cause.** The brackets were taken for names.

**Fix.** After a word for a voltage or a current, a word for a phasor's half means the same in brackets as without them.

**Cost.** Such a line's current is now read, so its file is refused if the angles' unit is unclear, as it is without brackets.

**Test.** `test_za7_*` in `tests/phasor/readers/test_table_channels.py`.
