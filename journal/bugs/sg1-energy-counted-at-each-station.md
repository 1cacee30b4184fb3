# SG1: energy that crossed an area was counted at each of its stations

**Found by** following the manual on a small simulated fleet without `lines`. A forced swing of 30 mHz got no source. On other seeds it got a wrong one.

**Cause.** What an area receives beyond any other area's outflow is taken to come from outside the metered grid, and counts as its supply. That was the sum over its terminals.
But real PMUs also meter the lines within an area, at both ends, so the same energy arrives several times. In the first case, 2.2 MW rad/s entered a bystander and were summed to 6.4.
Every earlier trial metered only plants and the lines between areas.

**Fix.** Only the largest single inflow can show energy from outside. This can only lower a supply.

The table has one window each of 10 areas, with `[fleet]`, `sensors_per_area = 4`, 60 frames a second and a forced swing of 30 mHz. Each cell counts the right area, a wrong one, and none.

| Seeds | Rule | Without `lines` | With the lines between areas |
|---|---|---|---|
| 1 to 40 | The sum | 12, 5, 23 | 23, 1, 16 |
| | **The largest** | 21, 1, 18 | 26, 1, 13 |
| 41 to 140, not tuned on | The sum | 30, 10, 60 | 60, 3, 37 |
| | **The largest** | 47, 3, 50 | 64, 2, 34 |

ISO New England's event, whose energy does come from outside, keeps its source in every window. The outside cases are unchanged. The wrong names that remain are [SG2](sg2-source-behind-an-unmetered-line.md).

**Cost.** Energy that enters from outside over several parallel lines is now counted only on one of them, so its entry may go unnamed. No case measures that.

**Test.** `test_sg1_*` in `tests/estimator/certify/test_sources.py`.
