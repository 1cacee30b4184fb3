# AL29: a split's emergency clears while the grid swings slowly

**Found by** the model that tested the second set of fixes to the alarms.

**How it showed.** Two of ten areas were an island, 100 mHz off. The others swung by 80 mHz at 0.147 Hz. The split's emergency cleared after about 70 s, and left an unconfirmed alert.

**Cause.** Since the fix of LI9, an island of up to 2f areas is confirmed only while its areas stray from the grid's changes, or have lately. The swing leaks into the main areas' means, so that
they differ by more than the grid changes. The island then seemed to follow the grid, and its count ran down.

**Fix.** In `certify/split.py`, following lowers the count of a known island only in a window in which the grid's own change is large enough to tell. An area that strays, and by over 15 mHz, is known as an island at once, since a swing makes its step look small.

**Test.** `test_an_island_stays_confirmed_*` and `test_clocks_that_go_wrong_*` in `tests/estimator/certify/test_split_grid.py`.

**Cost.** On 20 made-up runs of a calm grid, wrong clocks fare as before: two have a notice in 9 windows of 800, and six are confirmed in none. A wrong clock that has been taken for an island stays one until the grid's frequency moves by more than its areas differ. An island that forms during a swing which leaks more than its step is still unconfirmed until it strays, unless it has over 2f areas.
