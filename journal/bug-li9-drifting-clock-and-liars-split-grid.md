# LI9: one drifting clock and the liars split the grid

**Found by** the model that tested lying areas.

**How it shows.** The liars and one honest area with a drifting clock can raise a confirmed "Split grid" emergency.

**Cause.** `split_notices` in `certify/split.py` skips its test for a wrong clock if a group has more than f areas.

**Open.** No fix has been tried.

**Test.** `test_li9_*` in `tests/known/test_liars.py`, which is expected to fail.
