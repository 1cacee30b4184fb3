# IN124: joined exports with the same header were refused

**Found by** a model that tested the fixes of the file readers.

**How it showed.** It happened with names in single quotes, and with two header rows that both begin with `Time`.

**Cause.** The fix of IN96 compared quoted cells with unquoted names, and every repeated row with the row of names.

**Fix.** Quotes are stripped, and a repeated row may equal any row of the header.

**Test.** `test_in124_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** None is known.
