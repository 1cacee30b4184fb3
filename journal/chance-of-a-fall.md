# How to weigh the chance of a fall

## The problem

After [the error model's second fitting](error-model.md#the-second-fitting), the trap `control_ringdowns` answered 94 of 188 modes, for 0.8.0's 129. The unseen generator lost 6 points to the limit on the risk.
On that trap, the right readings that were withheld had errors of 1 to 4 points. Most had a chance of 2 to 7% of being too safe, and little sign of a fall. That chance was multiplied by 4, and again by their roughness.

The guess was that this chance is mostly the training's prior, and that the rule should weigh only the evidence.

## The designs

These rows are cross-validated on 1,861 cases, which were used for tuning. The trap is its seeds 41 and 42. A *stale* figure is over three errors above the fallen damping, and a *high* one over a point. Each pair is the first 4 s, and later.

| Design | Core | `machines` | Trap | Stale | High |
|---|---|---|---|---|---|
| The 55 signs, and a weight of 4 | 93.0% | 86.5% | 28% | 224; 58 | 275; 114 |
| 13 more signs, and the same weight | 93.6% | 88.1% | 29% | 207; 66 | 248; 109 |
| **Those signs, and a weight of 2** | 94.7% | 90.2% | 43% | 262; 85 | 320; 129 |
| A weight of 1.5 | 94.9% | 90.5% | 48% | 280; 95 | 344; 145 |
| A weight of 1 | 95.5% | 91.4% | 57% | 314; 111 | 395; 173 |
| Evidence alone: withhold if the odds are over the prior's | 92.1% | 89.9% | 61% | 304; 115 | 443; 342 |
| The same, if they are over twice the prior's | 94.9% | 91.7% | 78% | 350; 141 | 566; 529 |
| The best of 1,000 blends of the evidence and the chance | 94.2% | 90.3% | 44% | 279; 83 | 344; 122 |
| A further output for the chance of being stale: the best of 2,500 rules | 94.6% | 90.0% | 50% | 271; 84 | 351; 148 |

The prior was a second network, which read only the damping, the frequency, the time since the disturbance and six signs of the grid.

**The guess was wrong.** Evidence alone is worse than a lower weight in all but the trap. Most late stale figures are of a mode that has nearly died away, so there [is no evidence](bugs/je1-safe-figure-after-a-fall.md#no-estimator-can-end-it-and-still-answer), and only the prior can withhold them.
The further output gains 7 points on the trap, but only by publishing high figures behind wide intervals. So does a cap on the factor for roughness. Neither was kept.

## The new signs

Only better signs gained on both sides. Each row adds one group to the 55, and a lower loss is better.

| Signs | Loss of the interval | Loss of the chance of being too safe |
|---|---|---|
| None | 0.445 | 65.0 |
| More ranks of the witnesses' doubt, and its earlier values | 0.439 | 63.2 |
| Which way the sharper half of the votes leans, the votes' skew, and a low rank of their errors | 0.418 | 64.3 |
| The detector's size of the swing, and three signs of the track | 0.445 | 65.3 |
| All | 0.413 | 62.6 |

The detector's size was left out, so that the weights do not hang on it. Twelve were kept.

## The third fitting

One `bench learn --only ringdowns` made the shipped weights, `49e48ef4`, in 30 minutes on 4 cores. Its folder was empty but for the outside recordings. Its 4,020 cases include 150 of a new generator, for [SP3](bugs/sp3-steady-tone-as-an-undamped-mode.md).
Other changes for speed reached the areas and the coordinator while it ran. The test of its inputs passes with them, and the figures below include them.

| | 0.8.0 | The second fitting | A weight of 1.5 | **A weight of 2** |
|---|---|---|---|---|
| `control_ringdowns`, seed 31: answered of 188 | 129 | 94 | 134 | 122 |
| Stale in 300 falls from seed 9000: to 4 s; to 7 s; later | 103; 21; 7 | | 109; 28; 18 | 101; 24; 17 |
| High in the same | 109; 24; 9 | | 119; 33; 20 | 111; 28; 19 |
| Stale in 200 falls from seed 8000 | 75; 9; 2 | 60; 8; 5 | 74; 15; 8 | |
| The unseen generator: answered; misleading | 68.2%; 0.48% | 87.2%; 0 | 90.7%; 0.10% | 90.6%; 0.11% |
| 300 core grids, other seeds each time: answered; misleading | | 94.1%; 0.07% | | 94.2%; 0.02% |

The weight was chosen between the last two columns by the rows for the trap and the falls. The unseen generator ran twice, and only its totals were read.
With a weight of 1.5, each of 0.8.0's 13 emergencies in the 200 falls rose, and none later. Three more traps ran with it: `damping_step`, `tone_on_mode` and `near_zero_damping`. No figure in them was wrong or too safe.

## What stops the goals

- **No weight matches 0.8.0 on both the trap and the falls.** At 2, the trap has 5% fewer answers, and the falls have 8% more stale figures. The excess comes from 7 s on, and the weight hardly moves it.
- **The unseen generator's 92%.** With no limit at all it gave 93.2%, so the rule could withhold only about one right reading in 80. On the tuning cases, even the chance of being wrong alone withholds about one in 150 on `machines`. Ignoring falls there gains 1.7 points, and leaves 240 late stale figures for 129.
  More must come from the areas' fit, where [tones as terms](tones-in-the-fit.md) and [an ambient prior](known-tones-and-modes.md#its-own-ambient-modes) gained nothing.
- **Liars who aim at the model** cost 2.5 points on 66 core cases, for a goal of 2. With no limit on the risk they still cost 2.1, so the model's own part is 0.4. The rest is lost with the honest witnesses whose places they take, and silent areas cost 3.4.
- **Swings of no kind.** Letting the model judge those that were rung would gain 0.2 point on the core and 2.4 on `wide`. Of the 1,840 further readings, 28 would be tones, so it was not done.
