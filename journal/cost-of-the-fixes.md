# What the fixes cost

## The final table

Release 0.5.0 is dee86e9, and 0.6.0 was measured at 7f05309a. Each ran `./run bench accuracy core --areas 40 --grids 55 --seed 9731000` once. That seed was picked for this run.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Answered under attack, of 2,088 modes | 92.8% (1,938) | 89.8% (1,875) |
| Answered with no attack, of 722 | 92.9% (671) | 89.8% (648) |
| Answered, or in a range under 10 points wide | 94.0% | 93.2% |
| Misleading modes | 10 of 8,723 | 0 of 7,545 |
| Breaches of P4, in 3,140 attacked windows | 0 | 0 |
| Ranges that hold the truth | 97.6% | 98.8% |
| Windows that doubt a well damped mode | 6.2% | 14.1% |
| Cores at 400 areas, live | 4.01, 3.83, 3.90 | 6.82, 7.17, 6.80 |
| p99 delay there, s | 0.241, 0.229, 0.244 | 0.292, 0.349, 0.290 |
| Answered there; misleading | 158 of 158; 0 of 269 | 142 of 154; 0 of 247 |

The last three rows are from `./run bench delay --duration 90 --seed 7414`, which ran dee86e9 and feed262e three times each, in turn, on an otherwise idle 32-core machine.

Seed 9731000 is kinder to the fixes than [the manual's seeds](../docs/accuracy.md#ringdowns), where 0.5.0's figures are those of its own manual. There the loss under attack is 4.5 points at 40 areas, 10.0 at 400,
4.9 with every family and event, and 7.8 on `damped` and `faint` grids. Misleading modes go from 1 to 6, 0 to 0, 15 to 4 and 1 to 4. One grid's windows fail together, so such counts show no clear change either way.

## After the worst bugs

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

## What costs the core grids their answers

The core grids answer 92.1% under attack, where 0.5.0 [answered 96.7%](estimates-after-the-third-fixes.md). No narrower rule was found that is safe, so that cost stays.

`bench accuracy core --areas 40 --grids 40 --seed 9640000` answers 93.5% under attack. Of its 2,035 answerable modes, with and without attack, 48 are withheld as `too_uncertain`, 41 as `model_fails`
and 7 for other reasons. Another 21 miss the tolerance, and 15 are not listed. Its areas' fits were replayed with one rule changed at a time. No run had a misleading mode or a breach of P4.

| Change | Answered, of 1,509 under attack | What comes back |
|---|---|---|
| None | 1,411 (93.5%) | |
| No weak signs of a fall | 1,447 (95.9%) | [ES44](bugs/es44-old-damping-behind-a-wide-interval.md) |
| No rule for sidebands | 1,439 (95.4%) | [CO14](bugs/co14-second-disturbance-gives-wrong-modes.md) and [ES83](bugs/es83-neighbour-keeps-its-old-damping.md) |
| Neither of those | 1,475 (97.7%) | All three. |
| No clear signs of a fall | 1,413 | Not measured, as it gains so little. |
| No rule for a blur, a stir or a quickening decay | 1,411 | The same. |
| Weak signs withhold only readings of 5% or more, and widen the others | 1,438 (95.3%) | From 4 s after a fall on, 23 figures are over a point high, for 17. |
| Weak signs count only for errors of 0.4 point or more | 1,413 | Not measured. |
| A sideband lies within 0.075 Hz, for 0.125 | 1,430 (94.8%) | Beside a louder mode, 13 figures are too safe, for 3. |
| A sideband reads 3% or more | 1,412 | Not measured. |

So two rules make the whole loss, and both narrower rules that gain a point publish figures that are too safe. The falls are those of `bench falls --seed 9650000 --grids 80`. The louder mode is in 40 new recordings
of ES83's scene, where too safe is over a point and three errors high.
