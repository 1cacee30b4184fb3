# AL30: a clock that goes wrong while the monitor runs gives a confirmed split

**Found by** the model that tested the last fixes to the alarms. It is a hole in the fix of [LI9](bug-li9-drifting-clock-and-liars-split-grid.md), and shows in 0.5.0 too.

**How it shows.** Of ten areas (f = 1), two that share a clock start to read 30 mHz high, as an error of 500 ppm makes them, and still follow the grid's changes. About 24 s later,
a confirmed `split` emergency rises. One such area and one liar do the same. The notices are unconfirmed again after 26 s, but the emergency was still up 20 s and more after that.
If the clock was wrong from the start, there is only an unconfirmed alert.

**Cause.** In `certify/split.py`, the step with which the error begins is a change that strays from the grid's. It confirms the notice at once, and fills the count that
[AL29](bug-al29-split-clears-in-a-slow-swing.md) keeps. The test of LI9 has a clock that was always wrong, and that of AL29 skips the first 30 windows.

**Open.** A true island begins with a step too. To wait for a stray after the step would delay its confirmation.

**Test.** `test_al30_*` in `tests/known/test_late_alarms.py`.
