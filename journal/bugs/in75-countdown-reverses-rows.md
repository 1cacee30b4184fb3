# IN75: a first column that counted down reversed a recording

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** With `--rate`, a column `Remaining` turned a ringdown of 6% into an emergency of −6%.

**Cause.** The fix for IN40 trusted a falling count under any heading.

**Fix.** The heading must be blank or name a sample, row, frame or record. Otherwise the file is refused, with both remedies. So is one whose first column counts seconds down under a heading that names no time. The summary says when rows were taken as newest first.

**Test.** `test_in75_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** A falling count under another heading must be renamed or removed. A column with a time's name, even `Time remaining`, is still the time.
