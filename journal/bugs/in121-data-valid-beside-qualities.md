# IN121: `DataValid` beside another quality lost the whole file

**Found by** a model that tested the fixes of the file readers.

**How it showed.** All 21 windows of a sound file had too few areas.

**Cause.** The fix of IN98 made it a quality, and all qualities shared one vote on which value is good. `Yes` was an unknown word, and so bad.

**Fix.** Columns headed `Data Valid` have a vote of their own, also with a point or a hyphen between the words. `Yes` is good under a heading that ends in `Valid` or `Good`.

**Test.** `test_in121_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** None is known.
