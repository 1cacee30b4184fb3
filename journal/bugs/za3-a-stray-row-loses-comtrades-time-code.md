# ZA3: a stray row loses COMTRADE's time code

**Found by** the model that tested the answers and connectors.

**How it showed.** With a comment or a row of commas at the end of a `.cfg`, all times were 5 hours off. Release 0.7.0 does the same.

**Cause.** `_start_s` took the last row but one for the time code.

**Fix.** It takes the second row after the file's type, as the standard has it.

**Test.** `test_za3_*` in `tests/phasor/readers/test_table_channels.py`.
