# XM2: a short gap leaves no ambient figure current

**Found by** the model that tested the later fixes to the ambient estimate.

**How it showed.** After three of four gaps of 1 s in all streams, no mode was `current` for 4 to 10 s, and their metrics were gone, also those of a mode that warned.

**Cause.** The fix of JE4 dates a figure 18 s earlier, so it is up to 52 s old. That of VM1 took 18 s more off if half of the newest piece was unusable, and any gap spoils the 9 s after it. The limit is still 60 s.

**Fix.** That part of VM1's fix is undone: only a piece with no usable sample sets the date back. On 20 new grids with a gap of 2 s, figures grew over 60 s old on none, where they had on 12.
VM1's own case, with its fault moved through a whole piece, left a stale figure on 3 of 20 grids with either rule.

**Cost.** Figures are still dated 18 s earlier, since a safe figure that is dated after a fall (JE4) is worse. So a long gap ends `current` sooner than in 0.7.0. Gaps of 5, 8, 12 and 20 s did so on 0, 0, 1 and 5 of 9 grids.

**Test.** `test_xm2_*` in `tests/estimator/ambient/test_present.py`.
