# IN67: overlapping exports of one station became two stations

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** Two files at 25, 50 or 60 rows a second that differed in rounding, or in 5% of their rows, gave 12 areas for 6. A ringdown of 18 mHz read 11.

**Cause.** The fix for IN5 compared resampled values, which hide the step of rounding and spread each absent row over its neighbours. It also knew only two steps.

**Fix.** The step comes from the table's own values, up to 10 mHz. Where resampled values differ, two tables are compared again as they were written, at the times that both rates have. A warning names the stations that are split.

**Test.** `test_in67_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** Files that differ are read once more. Two stations of one name count as one if they agree within their rounding, which may now be 10 mHz. A capture is still compared after resampling, so many absent frames can split it from its copy, with the warning. IN48 has copies that were filtered differently.
