# LI9: one drifting clock and the liars split the grid

**Found by** the model that tested lying areas.

**How it showed.** The liars copied the offset of one honest area whose clock was 500 ppm fast, and a confirmed emergency rose.

**Cause.** A group of more than f areas was an island without the test for wrong clocks.

**Fix.** A `split` notice is confirmed if more than f of its areas stray from the grid's changes, or if it has more than 2f areas. Either way an honest area backs it. A group of more than f that follows the grid gets an unconfirmed notice. The memory of [AD17](ad17-small-island-notice-comes-and-goes.md) keeps a true island confirmed. In a slow swing it did not, which was [AL29](al29-split-clears-in-a-slow-swing.md).

**Test.** `test_li9_*` in `tests/estimator/test_under_attack.py`.

**Cost.** A true island of f + 1 to 2f areas can be unconfirmed in its first windows if it was there before the coordinators were. One that forms strays at once, as its frequency leaves the grid's. With 6 of 40 areas and made-up wander, 788 of 800 windows were confirmed, where all had been. Six wrong clocks were confirmed in none, where all 800 had been.
