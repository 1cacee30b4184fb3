# AL30: a clock that goes wrong while the monitor runs gives a confirmed split

**Found by** the model that tested the last fixes to the alarms. It is a hole in the fix of [LI9](li9-drifting-clock-and-liars-split-grid.md), and shows in 0.5.0 too.

**How it shows.** Of ten areas (f = 1), two that share a clock start to read 30 mHz high, as an error of 500 ppm makes them, and still follow the grid's changes. About 24 s later,
a confirmed `split` emergency rises. One such area and one liar do the same. The notices are unconfirmed again after 26 s, but the emergency was still up 20 s and more after that.
If the clock was wrong from the start, there is only an unconfirmed alert.

**Cause.** In `certify/split.py`, the step with which the error begins is a change that strays from the grid's. It confirms the notice at once, and fills the count that
[AL29](al29-split-clears-in-a-slow-swing.md) keeps. The test of LI9 has a clock that was always wrong, and that of AL29 skips the first 30 windows.

**Fix.** A true island begins with a step too, but only a small step can be a clock's: a time service slews by 500 ppm at most. Within 40 mHz of the grid, an area's count rises by 1 for each window
in which it strays, and it confirms a notice only from 9. A step strays for 6 windows at most. Once it is there, the count leaps to 39, since an island often follows the grid for some windows.

On 30 made-up runs that were not tuned on, 6 of 40 clocks went wrong by 30 mHz for good, for 90 s or for 30 s. All 90 runs were confirmed before, and none is now.

**Tried.** Asking only that an area strays toward the grid would confirm a clock as it is put right. With a leap to 15, a true island lost its confirmation for 48 s.

**Test.** `test_al30_*` in `tests/estimator/test_under_attack.py`, and the last two tests of `tests/estimator/certify/test_split_grid.py`.

**Cost.** An island of f + 1 to 2f areas that stays within 40 mHz is confirmed 44 s after it forms, for 20 s. It has its unconfirmed notice as soon as before. One that is 100 mHz off is confirmed after 16 s, as before.

**Still open.** An error that changes after its step is confirmed ([ES63](es63-changing-clock-error-splits-grid.md)). Clocks that step by over 40 mHz, or 670 ppm, are confirmed as before. Waiting as long for those would delay every true island's emergency by as much. `test_al30_*` in `tests/known/test_admitted_estimates.py` shows it.

## In 0.7.0

[The frames' arrivals](../clocks-and-islands.md) tell such a clock from an island. Where they cannot, **no fix is possible:** a wrong clock can give an island's very phasors.
[That file](../clocks-and-islands.md#what-cannot-be-known) has the test, and measures what remains.

## Why it stays

The two cases give the same input, and the promises ask for opposite answers.

1. Let f + 1 areas form an island that is 60 mHz off. P6 asks for a confirmed emergency.
2. Let the grid stay whole, and let those areas' clocks take each sample when the grid's wave has the island's phase. `test_where_arrivals_hide_the_drift_*` works out such clocks. Here the emergency is false.
3. In a recording, or behind a concentrator that sends by the stamps, nothing else reaches an area. A clock that admits its error is already left out.

So any method gives both the same answer. A rule can only spare the simplest clock errors, at an island's expense, and that was tried. With `CLOCK_HZ` at 80 mHz for 40, clocks that step by 60 mHz were confirmed in none of 30 runs, for 30.
A true island at 60 mHz was then confirmed after a median of 54 s, for 18 s. That only moves the edge, and triples the wait for a true emergency, so it was not kept.
