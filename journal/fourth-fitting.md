# A fourth fitting of the error model, which is not shipped

Its signs, recipe and weights are in the commit "Withhold blends, and fit the ringdowns' error model to severe faults". The next commit puts 0.9.0's back. The two generators and the rules for blends stay.

## The problem

Five bugs hang on the ringdowns' error model: blends (PC13, NR4), bursts (CO14), stale figures (JE1) and lost answers (NJ5). It had also never seen [a nonlinear grid that is driven hard](harmonics.md).

## The fitting

Two generators joined the training: 260 `severe` faults, and 240 `firsts`, which are the first estimates of 20 to 40 areas. These rows are single networks, fitted to three quarters of the 4,520 cases and scored on the rest. A lower loss is better, and about 0.002 is chance.

| Network | Loss of the interval | Loss of the chance of being too safe |
|---|---|---|
| The 67 signs, and layers of 64 and 48 | 0.574 | 71.5 |
| Twelve more signs | 0.570 | 70.6 |
| And layers of 96 and 96 | 0.564 | 69.1 |
| The same, with a weight decay of 0.4 for 0.2 | 0.584 | 72.6 |
| With 0.1 | 0.563 | 69.4 |
| With 0.05 | 0.571 | 70.0 |
| Layers of 64 and 64, and twice the steps | 0.569 | 70.0 |

Ten of the signs were kept, with the larger layers and a decay of 0.13. One `bench learn --only ringdowns` made the weights `b9e684dd`, from stored reports of release 0.9.0's areas. Two of the 56 outside recordings are missing, as their simulations did not end.
The harmonics' limits changed slightly afterwards, and so did the areas' warnings. The weights grew from 102 to 183 kB.

The next rows are 1,560 new cases, without the rounds and without the rules for blends below. They were used only to choose the limit on the risk.

| Weights and limit | Answered: core; `machines`; `events` | Figures | Misleading | Stale: to 4 s; to 7 s; later |
|---|---|---|---|---|
| 0.9.0, 12% | 91.8; 92.4; 86.6% | 66,027 | 210 | 215; 67; 58 |
| New, 12% | 92.2; 92.7; 87.6% | 67,889 | 203 | 213; 66; 54 |
| **New, 11%** | 92.0; 92.6; 87.4% | 67,181 | 194 | 208; 61; 46 |
| New, 10% | 91.7; 92.4; 87.2% | 66,404 | 181 | 204; 60; 44 |

After bursts, 21 figures mislead where 18 did, so CO14 has not gained. In 300 new falls (`bench falls --seed 4413000`), the stale figures went from 115, 26 and 7 to 102, 23 and 6.

### The generator that it never saw

Only totals were read. These are 160 cases of `bench unseen faults`, with the seeds 4412 and 4414, replayed from stored reports without the rounds.

| | Answered, of 1,628 | Misleading |
|---|---|---|
| 0.9.0 | 1,418 | 4 of 3,413 |
| Its weights, with the rules for harmonics and blends | 1,414 | 3 of 3,405 |
| **The new weights, with those rules** | 1,421 | 5 of 3,534 |

**That is a tie, and no gain.** The weights win back the answers that the rules cost, and are better on both sides on the far larger set above. But they had to be better here too.
They also failed two tests. In a calm run of the protocol, two honest areas lost their weight, where one may. And among made-up rough votes they publish fewer modes, so 8 of 10 poisoners were named. **So they were not shipped,** and the rules cost 4 of these answers.
An earlier, wider form of the harmonics' rule ran through the whole benchmark on seed 4412. It answered 715 modes for 0.9.0's 719, which is why that rule was narrowed.

## Blends

These signs were tried on 242,715 published figures, of which 0.27% mislead.

| Withhold a figure that | Figures | Misleading among them | Answers lost, of 68,256 |
|---|---|---|---|
| Is a first estimate | 20,835 | 0.42% | 18 |
| Is one, within a cycle in its span of another peak | 4,804 | 0.40% | 4 |
| Is one, with a stated error over 2.5 points | 569 | None | 1 |
| Has other areas' votes on both sides | 1,099 | 0.73% | 52 |
| Lies 0.015 Hz from its mode's sharpest reading | 1,279 | 2.7% | 70 |
| **Lies 0.025 Hz from it** | 157 | 12% | 1 |

Only the last was kept. The model cannot learn it, as it clips its inputs to their usual range. It removes 19 of the 647 misleading figures.

The guess that a blend shows in one window's votes was wrong again. So [NR4](bugs/nr4-first-estimate-between-two-modes.md) is mended by remembering the last ringdown's modes, and a blend that reads the same from its first window stays open as PC13.

## Stale figures, bursts and lost answers

These rows use the new weights and a limit of 12%, on the 1,560 cases.

| Rule | Answered: core; `machines`; `wide` | Stale from 4 s on | Misleading after a burst |
|---|---|---|---|
| None | 92.2; 92.7; 76.3% | 120 | 25 |
| No figure over 5% for a mode that ends under 0.03 mHz | 89.3; 71.0; 70.5% | 84 | 24 |
| The same, under 0.3 mHz | 84.9; 43.6; 63.3% | 40 | 24 |
| A weight of 3 on the chance of a fall, for 2 | 91.5; 92.2; 75.9% | 95 | 22 |
| No figure for 16 s after a failed check | 91.7; 90.5; 65.3% | 110 | 16 |

A mode that has sunk under the noise is also how most right answers end, so withholding those is far dearer than the weight. None of these rules was kept.
Of the 29 stale figures from 4 s on in the 300 falls, none came after a fall of over four standard errors, by a fit that is told the truth. That fit itself misses 183 of those 387 windows. All 29 are dated before their fall.

Publishing swings of no kind whose risk is under 3% would add 279 answers, with no wrong figure in the fitted cases. But only 2 of them are on the core, and at the usual limit 14 tones pass. It was not done.
