# LI8: a liar is named as a corroborated source

**Found by** the model that tested lying areas.

**How it shows.** Two lying neighbours of a source can get one of themselves named as the corroborated source.

**Cause.** `find_source` removes an area that two far ends contradict, and its readings of the liars' lines go with it.

**Open.** No fix has been tried.

**Test.** `test_li8_*` in `tests/known/test_liars.py`, which is expected to fail.
