# Dating an ambient figure

**The date below was built and then undone, and the wider interval was kept.** Commit 12c75a4b has the date's code. A model that had not written it scored what gateways show as current against the truth at the samples' end.
After 28 falls, 144 figures were over 5% for a true 1.5%, with the new date or without. So it had only moved the time by which they were scored. It also [caused three bugs](bugs/ym1-early-ambient-dates.md).
The shares below that hold or mislead were taken with those early dates in the code, so do not quote them. [The last section](#measured-again) has those of release 0.8.0.

**Problem.** With [the wary chain](ambient-wary-figures.md), an old figure was still dated after one sudden fall in three, and one interval in six lay over a sliding mode. No figure can be right for the end of its samples.

**The date.** Each pair sums its log likelihoods back from the newest piece: its vote's, over that of a damping 2.5 times less or more, and of a move of 0.05 Hz. The date is where all those sums stay over 3.
By Ville's inequality, such a change gets past that less than once in 20 times, if the model is right. The coordinator takes the pairs' median. `sampled_until` gives the samples' end, by which an answer is current.

These were replayed on logged votes of tuning seeds, before the move of frequency was added.

| Date | Misdated, of 46 falls | Of 20 cures | Median lag on 8 ordinary days |
|---|---|---|---|
| One piece before the end | 15 | 14 | 18 s |
| A gain of 1.5 over a factor of 3 | 0 | 2 | 72 s |
| A gain of 2 over 2.5 | 0 | 1 | 90 s |
| A gain of 3 over 3 | 0 | 0 | 108 s |
| A gain of 3 over 2.5, by the best pairs | 0 | 0 | 90 s |

We took the last rule with the median pair, since liars could move the best pairs' date.

**The interval.** The date alone did not do for slow modes. The first column is of 74 figures in 8 days of `slide`.

| Lower margin | Over the truth at its date | At the samples' end | Ordinary days: covered | Narrow |
|---|---|---|---|---|
| Only towards a hint | 30% | 65% | 82% | 20% |
| A flat 0.5 of the logarithm | 3% | 39% | 77% | 1% |
| 3 times the drop to the wary quartile | 4% | 23% | 66% | 7% |
| **0.7 of the wary drop, in squares** | 1% | 22% | 74% | 4% |
| 1.2 times that drop | 0 | 4% | 58% | 1% |

Counting that margin in the standard error lost true figures of poor modes, so the error is as it was. An older ringdown that sharpens an answer now allows for a slide too.

## On new seeds

These are from `bench days KIND --seed 31000`, with `--grids 24 --every 16` and with `--grids 6 --every 32`.

| | `ordinary`: 0.7.0 | Now | `outside`: 0.7.0 | Now |
|---|---|---|---|---|
| A figure | 56% | 51% | 43% | 42% |
| Covered | 82.8% | 67.2% | 68.1% | 46.3% |
| Narrow | 45.2% | 4.3% | 42.6% | 13.4% |
| Intervals that hold | 96.3% | 98.3% | 92.7% | 95.0% |
| Misleading | 0.47% | 0.10% | 1.65% | 0.25% |
| False warnings | 0 | 0 | 0 | 0 |

The cost is width: far more intervals span 5%. On ordinary days, the date lies 162 s before the samples' end in the median, and at most 288 s in 9 cases of 10.
In 20 slides of 300 s in the modal simulator, 2 of 172 intervals missed, no figure misled, and no warning flickered.
On 16 days each of `fall` and `slide`, 12 of 171 and 10 of 203 intervals that were dated after the change began missed, where 86 of 275 and 393 of 666 did in 0.7.0. None lay over 5% after a minute under 3%, where 49 had.

## Measured again

These are from `bench days KIND --seed 52000`, which nothing was tuned on: 24 ordinary days with `--every 16`, 16 slides and 16 falls. The pairs' votes were logged once, and each rule was replayed on them.
The last row is a second simulation, by the released code. The rules were chosen on these seeds, and their constants were not. The ordinary score goes by each record's end, and not by a figure's date.

| Rule | Slides: of 285 intervals, over the truth at their date | At the record's end | Ordinary: of 19,747 figures, misleading | A figure | Covered | Narrow | Alarms |
|---|---|---|---|---|---|---|---|
| Release 0.7.0, simulated by itself | | | 0.64% of its own | 60% | 85.7% | 48.8% | |
| 0.7 of the wary drop | 15 | 31 | 58 | 55% | 69.5% | 4.8% | |
| 1.2 of it | 0 | 1 | 58 | 55% | 52.8% | 0.2% | Many clear later |
| **1.2 of it, only for a figure over 5%** | 0 | 1 | 58 | 55% | 57.5% | 0.5% | The same |
| Three errors reach as far up as that drop | 15 | 31 | 48 | 55% | 69.5% | 4.8% | Not read by them |
| **Three errors reach the wary chain's top** | 15 | 31 | 31 | 55% | 69.5% | 4.8% | Not read by them |
| Both, and [a figure withheld after a move](bugs/je18-one-mode-moves.md) | 0 of 281 | 1 | 31 of 18,984 | 52% | 57.4% | 0.5% | The same |

"The same" means that on all 56 days each alarm rose, eased and cleared in the same second. Two ordinary days had an alarm either way, for local modes of 4.5 and 4.8%.
A range keeps the share of 0.7, because alarms clear by its middle. With 1.2, records cleared after a median of 160 s in place of 136 s, and one alarm cleared 176 s later.
The 15 intervals were on three grids, and the 58 figures on 11. Of all ordinary intervals, 96.5% held before and 96.7% after.
