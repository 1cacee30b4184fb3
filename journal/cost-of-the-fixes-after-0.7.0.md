# What the fixes after 0.7.0 cost

`./run bench delay --areas 400 --duration 60 --seed 9301` ran on an idle machine of 32 cores, alternately on b456e832 and on 20b2e549.

| In the order of the runs | 0.7.0 | With the fixes |
|---|---|---|
| Cores | 5.13, 4.70, 4.68 | 4.93, 5.06, 4.92 |
| Of those, the ledger's keepers | 0.09, 0.08, 0.08 | 0.33, 0.34, 0.34 |
| p99 delay of 23 answered windows, s | 0.32, 0.22, 0.28 | 0.23, 0.28, 0.21 |
| Answerable modes answered | all of 52, 46, 46 | all of 46, 46, 46 |

Only the keepers' cost stands out from chance. It was not traced, but they now read etcd's metrics every 3 s.
At 1e97b134 an area makes 767 arrays in a quiet window, where 0.7.0 made 585. The test's cap was raised from 680 to 780 for that. Each bug's own file has its other costs.


The same benchmark with `--seed 9411` then compared b456e832 with ad484fc6.

| In the order of the runs | 0.7.0 | With the later fixes |
|---|---|---|
| Cores | 4.64, 4.34, 4.65 | 4.88, 5.21, 5.00 |
| Of those, the ledger's keepers | 0.07 in each | 0.32, 0.34, 0.32 |
| p99 delay of 22 answered windows, s | 0.214, 0.202, 0.206 | 0.216, 0.236, 0.239 |
| Answerable modes answered | all of 33, 35, 34 | all of 35, 33, 34 |
| Published modes, of which none misled | 63 in each | 60 in each |

## At f05dec67

`bench delay --areas 400 --duration 60 --seed 9611` ran three times on each commit, in turn, on a machine that ran nothing else.

| | Cores | p99, s | Answered |
|---|---|---|---|
| 0.7.0 | 4.78, 4.75, 4.60 | 0.241, 0.308, 0.213 | 144 of 145 |
| f05dec67 | 5.68, 5.27, 5.17 | 0.287, 0.251, 0.264 | 141 of 144 |


## At the release of 0.8.0

b456e832 and e020c8bd ran three times each, in turn, on a machine that ran nothing else. Nothing was tuned on these seeds.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Cores at 400 areas (`bench delay --duration 60 --seed 9811`) | 4.93, 4.40, 4.72 | 5.14, 5.46, 4.88 |
| Of those, the ledger's keepers | 0.07 in each | 0.33, 0.35, 0.30 |
| p99, s | 0.248, 0.210, 0.223 | 0.218, 0.290, 0.228 |
| Answered in those runs | 169 of 169 | 153 of 168 |
| Answered under attack (`bench accuracy core --areas 40 --grids 110 --seed 9820000 --attack mixed`) | 91.3% | 87.1% |
| Misleading there | none | none |
| Lines in `src` | 73,209 | 81,166 |

The answered share is under the floor of 88% that these fixes had been set. All of the loss is withheld as `too_uncertain`, most often where ringdowns overlap (94% to 78%).
These grids show no gain for it, as 0.7.0 misled on none of them. The gain is after [a burst, a second fault or a fall](shared-errors.md). On 44 grids of 20 areas, the share had gone from 93.8% to 91.5%, with 3 misleading modes in each release.

The ambient series ran once on each (`bench days ordinary --seed 52000 --grids 24 --every 16`). The last three fixes were chosen on those seeds.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Time with a figure | 60% | 52% |
| Covered by a true, useful range | 85.7% | 57.4% |
| With a narrow range | 48.8% | 0.5% |
| Intervals that hold | 94.7% | 96.7% |
| Figures that mislead | 0.64% | 0.16% |

The coverage fell by a third, where a fifth had been allowed. [The narrower design](ambient-dates.md) was measured too, and had more intervals over the truth in slides.
