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
