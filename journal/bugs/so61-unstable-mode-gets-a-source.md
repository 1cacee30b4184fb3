# SO61: a mode that is unstable everywhere gets a source

**Found by** comparing events with the simulator's truth: see [one account](../one-account.md).

**How it shows.** In 3 of 24 cycles of the scenario `unstable`, the records named one area for seven windows or more, so its event did too. The simulator lowers the whole mode's damping,
and no area is to blame. Examples are 40 areas with seed 0, and 12 areas with seeds 55 and 56. The name can be corroborated. A replay of the first, from 70 to 134 s, names the same area with the same margin in 0.6.0.

**Cause.** Nothing tells a place that undamps a mode from a machine that merely swings most in it. With seed 56 at 592 s, area 8 supplies 245 kW rad/s with an error of 90, its far ends agree,
and the next area supplies 44. A limit cycle that one plant drives looks the same, and must be named.

**Tried.** The table counts the windows that named a source, in replays of one cycle of each example. No rule was kept.

| Rule | 40 areas, seed 0 | Seed 55 | Seed 56 | Cost |
|---|---|---|---|---|
| Those of 0.6.0 | 1 | 5 | 6 | |
| The supply is three times that of all the others together | 0 | 4 | 4 | Without `lines`, 33 right windows of 48 in place of 38 |
| The supply is three standard errors | 0 | 2 | 1 | Two of 13 outside cases that had a source lose it, and ISO New England's is named 8 s later |

**A wrong guess.** "No area is to blame" does not mean that no area feeds the mode. The machines' own damping is uneven, and the mode's exact shape gives each area's true supply.
In at least 8 of 45 grids one area truly supplies over three times as much as the next. Its samples are those of a plant whose controls undamp the mode, so it must be named.

**Fix.** The names that were really wrong ended with [the fix of SO60](so60-short-circuit-misleads-the-source.md). The table counts 540 windows on 45 grids for each row.

| Seeds | Rule | The true largest supplier is named | Another area is |
|---|---|---|---|
| 700 to 744 | Each line takes its lesser flow | 31 | 11 |
| | Both spans must name it | 24 | 0 |
| 900 to 944, not tuned on | Each line takes its lesser flow | 22 | 7 |
| | Both spans must name it | 14 | 0 |

In 7 of those last 14 windows, the true margin was under 3, and as low as 1.3.

**Test.** `test_so61_*` in `tests/estimator/certify/test_sources_in_faults.py`. It replaces one that allowed no name at all, and so rejected a true one.
