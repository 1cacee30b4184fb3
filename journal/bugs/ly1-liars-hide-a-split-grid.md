# LY1: two liars hide a grid that has split in half

**Found by** the tester of lying areas, a model.

**How it showed.** Two islands of nine honest areas ran 300 mHz apart. With two liars, no record had a `split` notice. Two forged streams half-way between the islands hid a split of 26 mHz.

**Cause.** Each area's offset was measured from the median of all, in each of two stretches. With no island over half, liars choose that median. They put it in another island in each stretch, or between the two.

**Fix.** Offsets are measured from the main part. That is the largest group within 7.5 mHz, in both stretches, of the median or of either third of the areas. The larger of two islands has a third of the areas, so it holds one of these, and its honest areas decide its median.
The newest seconds and the grid's change went by the same plain median, and now go by the main part too.

**Test.** `test_ly1_` in `tests/estimator/certify/test_split_grid.py` tries 600 random lies, on splits from 7 and 11 areas to 11 and 7, and from 20 to 300 mHz.

**Cost.** Of two equal islands, liars can still choose which one is named.
