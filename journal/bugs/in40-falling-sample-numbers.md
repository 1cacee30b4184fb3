# IN40: numbered rows that came newest first were read backwards

**Found by** the second tester of the input fixes, a model.

**How it showed.** With `--rate`, a ringdown of 6% was certified as −6%.

**Cause.** Numbers that did not mostly rise were ignored, and the rows were counted.

**Fix.** Falling numbers give the rows' positions, and so do shuffled ones that are all different. The same mistake is mended for a DataFrame's reversed index, for falling times with a rounded step, and for stamps without seconds.

**Test.** `test_in40_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** It reversed a file that began with a countdown, until IN75. A table with neither times nor numbers cannot show its direction.
