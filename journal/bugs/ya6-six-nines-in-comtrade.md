# YA6: 999999 is read as a sample

**Found by** the model that tested the answers and connectors.

**How it showed.** Five such rows in an ASCII file gave a false notice of 0.56% of the voltage. Release 0.7.0 does the same.

**Cause.** `_ascii_rows` knew only 99999. That the revision of 1991 uses six nines is from the tester's memory, and a search did not find the standard's text.

**Fix.** Both are missing values.

**Cost.** A true reading of exactly 999999 counts is a gap of one sample.

**Test.** `test_ya6_*` in `tests/phasor/readers/test_table_phases.py`.
