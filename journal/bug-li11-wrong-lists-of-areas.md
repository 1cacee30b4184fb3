# LI11: the lists of areas are wrong

**Found by** the model that tested lying areas.

**How it shows.** A revision can leave out a late area's unwatched sensors, and an area that had no time to fit is listed as contributing.

**Cause.** `_next_version` in `protocol/revisions.py` leaves the unwatched counts as they were, and `conclude` lists every valid report.

**Open.** No fix has been tried.

**Test.** `test_li11_*` in `tests/known/test_liars.py`, which is expected to fail.
