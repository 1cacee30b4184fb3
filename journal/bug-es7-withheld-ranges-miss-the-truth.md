# ES7: withheld ranges miss the truth

**Found by** the model that tested the estimates.

**How it shows.** On grids from outside simulators, a withheld mode's range often misses the true damping, or lies at no mode. On four such recordings, 65 of 111 ranges held a true mode. They are not in this repository, so the test uses a made-up grid with crowded modes.

**Cause.** `_is_worth_listing` in `certify/survey.py` lists rough peaks that are blends of several modes, and `_examine` narrows a `too_uncertain` range.

**Open.** No fix has been tried.

**Test.** `test_es7_*` in `tests/known/test_estimates.py`, which is expected to fail.
