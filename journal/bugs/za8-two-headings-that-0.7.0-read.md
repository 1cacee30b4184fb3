# ZA8: two headings that 0.7.0 read

**Found by** the model that tested the answers and connectors.

**How it showed.** A swing of 80 MW in `Ash Power Supply (MW)` was `quiet`, and `Ash Voltage 60 kV` refused its file. Release 0.7.0 read both.

**Cause.** The fix of VI7 took every power supply for a device's own. Any heading that ended in a level could be a frequency if its values were near 60.

**Fix.** A power supply in MW or Mvar is a power. A level that follows the word `Voltage` is a voltage's.

**Test.** `test_za8_*` in `tests/phasor/readers/test_table_channels.py`.
