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

**Not tried.** Three standard errors could be asked only where the swing is a natural mode.

**Test.** `test_so61_*` in `tests/known/test_sources.py`.
