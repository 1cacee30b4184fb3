# WB8: a mode that has recovered shows only its growth

**Found by** the model that tested the console in a browser.

**How it showed.** A mode was certified at 6.2 to 6.5%, and its swing fell to 2 mHz. For 28 s its card showed only "Growing oscillation, at least 70.2 mHz". Once, after a restart, the alarm changed to "Low damping, -1.0%" in a window that certified 6.0%.

**Cause.** `grid_of` in `gateway/alarms/grid.py` gives a swing that has an alarm only the alarm's figures, which are those of its last growth. The change after the restart was not traced.

**Fix.** A swing's entry has any damping that was certified after its alarm's figures. Its size stays the alarm's, with its age. An alarm of low damping keeps the figure that it is about. The change after a restart has still not been traced.

**Test.** `test_wb8_*` in `tests/gateway/console/test_screens_and_time.py`.
