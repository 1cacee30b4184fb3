# What the fixes cost in cores and delay

`./run bench delay --duration 90 --seed 7311` ran 400 areas under attack on an otherwise idle 32-core AMD EPYC machine. Release 0.5.0 (dee86e9)
and 651ec69, which has the fixes of the worst bugs, took turns three times. Each run had 36 answered windows, so its p99 is nearly its worst.

| | 0.5.0 | With the fixes |
|---|---|---|
| Cores, without the sensors | 3.99, 4.17, 3.98 | 5.28, 5.36, 5.26 |
| Of those, the areas | 3.41, 3.58, 3.41 | 4.67, 4.74, 4.66 |
| p99 delay, s | 0.218, 0.236, 0.208 | 0.227, 0.226, 0.215 |
| Answered, of the answerable modes | 71 of 71, three times | 73 of 74, 70 of 71, 73 of 74 |
| Misleading modes | 0 | 0 |
| MiB of the gateways; of one area | 62; 17.3 | 69; 17.9 |

The areas take a third more. The likely cause is that each now fits every window, where it used to repeat its votes (AD10), but the fixes were not
timed one by one. [The estimates' own table](estimates-after-the-fixes.md) has the cost in answers.

## After the lesser bugs

The same command with `--seed 7412` compared 0.5.0 with a6a5a7f, three times each in turn.

| | 0.5.0 | With the fixes |
|---|---|---|
| Cores, without the sensors | 4.10, 4.01, 3.79 | 6.24, 6.65, 5.93 |
| Of those, the areas | 3.52, 3.44, 3.26 | 5.62, 6.00, 5.34 |
| p99 delay, s | 0.432, 0.262, 0.234 | 0.259, 1.343, 0.239 |
| Seconds that the machine waited for its host's processors | 66, 8, 5 | 9, 130, 3 |
| Answered, of the answerable modes | 150 of 150 | 150 of 150 |
| Misleading modes | 0 | 0 |
| MiB of the gateways; of one area | 62; 17.3 | 73; 18.4 |

The areas now take about 1.6 times as much as in 0.5.0. The looks at the stamps (TM3) and the checks of each sensor's pace are the likely causes of the rise since the first table.
The slow runs were those that waited for the host, which is a likely cause and not a proven one. The advice is now one core for every 50 areas, which keeps the earlier margin over the mean. It was not tried at that limit.

## After the hard bugs

The same command with `--seed 7413` compared 0.5.0 with 9c6133d, three times each in turn. The host was busier than before.

| | 0.5.0 | With the fixes |
|---|---|---|
| Cores, without the sensors | 6.39, 5.85, 6.33 | 8.47, 10.15, 10.68 |
| Of those, the areas | 5.39, 4.99, 5.46 | 7.62, 9.15, 9.65 |
| p99 delay, s | 0.638, 0.357, 0.352 | 0.590, 0.401, 0.464 |
| Seconds that the machine waited for its host's processors | 466, 195, 26 | 335, 81, 37 |
| Answered, of the answerable modes | 154 of 154 | 148 of 154 |
| Misleading modes | 0 | 0 |
| MiB of the gateways; of one area | 62; 17.3 | 74; 18.8 |

By the medians, the areas take 1.7 times as much as in 0.5.0. On this host, 400 areas took more than the 8 cores that the advice of one for every 50 gives them, so that advice needs a quiet machine.
