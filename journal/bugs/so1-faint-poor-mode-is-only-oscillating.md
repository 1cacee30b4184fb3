# SO1: a faint mode just under 3% is only `oscillating`

**Found by** the trap `between_2_and_3`, in which a regional mode of 2 to 3% rings in a few of 100 areas. On seeds 7 and 8, 23 of 48 dangerous windows listed it with no warning, where 0.8.0 has 5. A further 7 do not list it, where 0.8.0 has 5.

**Cause and fix.** [The odds](../swing-odds.md#faint-modes-near-3-so1) could not be sure of so faint a mode. They were taught such modes, and the area's own fit now warns too. It is **partly fixed**: 11 of those 48 windows still have no warning.

**What is left.** Those 11 have three causes. In three, the fit is sure of 2 to 2.7%, but the odds rule a poor mode out. In three, a warning has lapsed, where 0.8.0 let it stand for 30 s. In the other five, neither the fit nor the odds is sure.

**On other seeds it is no worse than 0.8.0.** Seeds 20 to 39 gave 30 grids of that trap and 30 of the ringdown controls. Eight areas of each were watched, in the mode's region if it had one, and only their notices were counted. Of 440 dangerous windows, 93 list the mode with no warning, where 0.8.0 has 96. Both are silent in 23. A mode of 4 to 5% got a warning in 5 windows, where 0.8.0 has 9.

**Tried.** These are on seeds 20 to 43, which have 507 dangerous windows. The last column counts the areas' reports that changed in 133 cases of the scorecard's seed 9001, of which 128 have tones. Each change is a further warning.

| Design | No warning | Warnings of a mode of 4 to 5% | Changed reports |
|---|---|---|---|
| **As it is** | 107 | 5 | |
| A fit that is sure by six errors overrules the odds | 100 | 8 | 91 |
| The odds never overrule the fit | 90 | 8 | 183 |
| The same, but only after a disturbance | 90 | 8 | 157 |
| The same, and not within 30 s of a steady warning | 91 | 8 | 117 |

The changed reports are mostly in cases where a tone starts and stops, or beats with another. With the third design, one such tone's emergency was renamed "Poorly damped" for a window. So each design adds more warnings beside tones than it ends misses, and none was kept.
Letting the fit's warning stand for 30 s, as we had guessed would do, ended only 2 of 90 misses on the first 58 grids, and added 3 warnings of modes of 4 to 5%.

**Test.** `tests/estimator/test_faint_modes.py`. On eight further seeds of that case, this release and 0.8.0 both give no warning in the same two.

**A later attempt.** On 100 new runs of that case, at 2 to 2.9%, the mode warns in 71. [Two new sets of weights](../plain-rules-for-swings.md#new-weights) gave 70 and 71. A fit that need be under 5% by only three errors, and not four, gave 73, and by two errors 74. Three errors also raised two more unconfirmed alarms on 60 healthy grids with close modes. None was kept.
