# When an ambient alarm rises and clears, and when a figure is too old

The seeds of each result were not tuned on, unless it says so. "Before" is c6e9ead0. The areas' votes were worked out once, and each design was replayed on them.

## The problem

A quiet mode that fell to 0.3% or 2% could go for minutes with no alarm, or lose it (NE4, NH1). The records had warned in nearly every such case. The alarm's rules threw those warnings away:

- A warning alarmed at once only if the votes called it a fall. With six minutes of samples, they seldom do.
- Any other warning had to last for three unbroken minutes, and the odds waver.
- A range of 1.9 to 17% counted as a recovery, since its middle is over 5.5%.

## The rules now

1. **A warning after healthy records is a fall.** Eight of sixteen records in a row, within the last half hour, must have had a low end over 3% and a middle over 5.5%. This replaces the rule for a faint mode that had "usually been well damped". Our first guess asked for a figure or a range wholly over 5%. That missed 2 of 17 tuning seeds, as the first minutes give only wide ranges.
2. **The wait of three minutes needs half of the records,** and a low one at each end. Only a recovery restarts it.
3. **Only a reading that lies wholly over the limit is a recovery,** for the alarm and for the record's mark of a fall.
4. **A figure over 5% is withheld if the mode may have sunk,** at odds of 1 to 20. Its range stays.

| | Before | Now |
|---|---|---|
| NE4's case, seeds 0 to 14, which were studied: an alarm is lacking at some time from 7 to 10 minutes after the fall | 4 of 15 | 0 |
| The same, seeds 200 to 219 | 7 of 20 | 4 |
| Of those 20: never an alarm; an emergency | 2; 1 | 0; 14 |
| A mode of 2.2% from the start, on 20 grids: an alarm by 400 s; by 760 s | 4; 13 | 10; 17 |
| Figures over 5% that are dated when the mode is under 3%, in 20 slides; in 20 falls | 26; 16 | 10; 10 |
| In those slides, from passing 3% to the last reading over 5%, for nine in ten | 136 s | 8 s |
| In those slides, intervals that lie over the truth | 32% | 31% |
| 24 ordinary days from seed 81000, with a record in each 96 s: covered; narrow; figures | 76.6%; 53.5%; 4,104 | 76.6%; 53.5%; 3,956 |
| `bench unseen ambient --seed 7`: covered; narrow; figures; misleading | 85.4%; 50.5%; 6,708; 4 | 85.4%; 50.5%; 6,616; 4 |
| False warnings in a week, on 126 grids from seed 86000 | 1 | 1 |
| From a cure to its alarm's clearing, on 12 grids: median; longest | 108 s; 144 s | 180 s; 488 s |

The ordinary days were also used to see what rule 4 costs. The week checked two areas' votes in each 32 s, and the whole record wherever either was low, so it can miss a shorter warning.
The recordings of wall sockets were not at hand. Their faint peaks were the reason for the wait, so rules 1 and 2 should be tried on them.

## Dating a figure by its evidence

We measured how far back a figure would have to be dated, on 18 tuning slides. Of 340 figures over 5%, 95 had an interval over the truth at their date. That fell to 38 with a date 72 s earlier, and to 9 with 144 s.
A figure is current for 60 s, and is already 36 s old when it is published. So such dates would end every steady figure's use, as [they did before](ambient-dates.md).
Dating only the doubted figures earlier would mend 30 of the 95. It would also take their ranges out of the outputs just when those reach down, so such figures are withheld in its place. JE42 stays open.

## What lost

**Warning by a range's low end.** The four seeds that still fail read about "0.6 to 7.8%" soon after the fall, and are then taken for a tone. A healthy mode in the week read "0.6 to 8.0%" too. Liars can also lower a range's end.

**A new interval network.** [This patch](ambient-extremes.patch) adds three families to the training: a collapse soon after the first samples, a large common motion, and dampings from 1.5 to 22%. It also lets any mode of a day fall (NJ3). The interval's network was fitted to it, on the shipped votes.

| | Shipped weights | New weights |
|---|---|---|
| NE4, seeds 200 to 219: fails; an emergency | 4; 14 | 0; 5 |
| 20 falls of any mode: seconds falsely safe; figures of that mode after its fall | 42; 344 | 36; 84 |
| 20 slides of the most widely seen mode: seconds falsely safe; intervals over the truth | 10; 31% | 18; 44% |
| Ordinary days: covered; narrow | 76.6%; 53.5% | 78.1%; 55.4% |
| The unseen generator: covered; narrow; misleading; mean warning | 85.4%; 50.5%; 0.06%; 111 s | 84.4%; 47.4%; 0.10%; 87 s |
| False warnings in the week | 1 | 2 |

They end NE4, but are worse on both sides on the unseen generator, so they were not shipped. Part of the shipped weights' lead is flattery: they have learned that the most widely seen mode is the one that falls.
Three times the weight on the low end of a sinking mode took its misses from 28 to 23% on held-out fleets, for 2.5 points of narrow time. Eight times gave 19%, for 5 points of coverage.

It is the votes that take a collapse for a tone and lean towards 7%, so their network was [refined later](ambient-collapses.md). The patch's common motion is too slow to make a false peak. Use the one in `tests/estimator/ambient/test_common_motion.py`.

## Calibration by band

These are the shipped weights on 7,437 steady modes in held-out fleets of the patched generators, which are close kin to their training.

| True damping | Under 3% | 3 to 5% | 5 to 10% | Over 10% |
|---|---|---|---|---|
| Intervals that hold | 94.3% | 96.5% | 95.1% | 94.2% |
| Those that lie over the truth | 5.7% | 3.3% | 3.3% | 1.0% |
| The figure over the truth, median | 1.15 | 1.10 | 1.03 | 0.93 |

Under 0.25 Hz, up to 0.5 Hz and above it, 95.7%, 94.6% and 94.2% hold. So each band holds, but a poor mode's misses are all on the unsafe side.
It is worse where a slow, poor mode lies among healthy ones: at 0.17 Hz and 3.8%, the interval lay over the truth on 7 of 60 grids.
