# A wary chain for the ambient figure

**Problem.** One prior, of a change in 30,000 s, decided both when to warn and when to stop certifying. A mode at 3.9% was certified as 10.1% (7.8 to 13.1).
A slide from 10% to 6% in 275 s gives only about 3 nats even without noise, so no threshold can catch it in time. The interval has to allow for it.

**The first design.** Each area runs the same evidence through a second chain, which expects a jump and a slide every 2,000 s, and a jump with any disturbance. Its 2.5% quantile goes with the vote.
The coordinator takes the drop to that quantile which more pairs show than liars can spoil. It adds 0.7 of it, in squares, to the lower margin, and withholds a figure of over 5% if the drop is to under 40%.
The votes and the odds of a warning still come from the first chain, so the proofs of P4 and P7 are untouched.

## Options

These were replayed on logged chances, from 24 ordinary days, 34 slides and 20 falls of tuning seeds, with a record every 16 s.

| Rule | Ordinary figures kept | Of all, narrow | Too safe by 3 errors: slides | Falls |
|---|---|---|---|---|
| 0.7.0 | 100% | 81% | 99 | 59 |
| Only withhold, by the first chain's low end | 88% | 81% | 44 | 34 |
| Only withhold, by a chain of 6,000 s | 88% | 81% | 26 | 28 |
| Only withhold, by a chain of 2,000 s | 88% | 81% | 25 | 24 |
| Only widen, by all of the drop | 98% | 15% | 0 | 19 |
| Widen by half of it, and withhold | 90% | 48% | 5 | 27 |
| **Widen by 0.7 of it, and withhold** | 97% | 34% | 0 | 29 |

We had expected withholding to be enough. The 10% quantile did no better than the 2.5% one.
Dating every figure earlier was not built: it makes no figure truer, and one that is a minute old is no longer current.

## On new seeds

These include the fixes of [UW2](bugs/uw2-forcing-draws-modes-to-it.md). The first eight rows are from `bench days KIND --seed 9000 --grids 24`, and the others from a separate modal simulator of 10 areas.

| | 0.7.0 | Now |
|---|---|---|
| Time with a figure | 61% | 58% |
| Covered | 86.8% | 80.7% |
| Narrow | 50.9% | 19.2% |
| Intervals and ranges that hold | 94.6%, 94.9% | 95.2%, 97.9% |
| Figures that mislead | 1.56% | 0.69% |
| False warnings in 32 h | 0 | 0 |
| From a fall to its warning: median, and 9 in 10 | 88, 336 s | 88, 232 s |
| From its recovery until the record is clear | 120, 232 s | 136, 352 s |
| Figures too safe by 3 errors, in 24 slides of 5 to 30 minutes | 106 | 13 |
| Slides with three or more such | 9 | 2 |
| Old figures dated after a fault, on 8 grids | 20 | 0 |

The main cost is width: most intervals are now over 4 points wide, and over half their damping. The processor time and the outside grids were not measured again.

## The second design

The first design widened every interval, because a pair's 2.5% quantile is mostly its own error, which the interval held already. The second widens only where the samples hint at a change.

- The wary chain expects a faster slide, every 500 s. A margin is at least 3.5 times the fall of that chain's **median**, or twice its rise.
- A slide can leave no hint. That is rarer than 1 in 20, so it is left to the standard error: three of them reach as far as the chain's low end implies.
- A figure is dated one piece, 18 s, before its samples end, so that a later piece has borne it out. A warning keeps the newest date. Two pieces would often make a figure over a minute old.

These were replayed on five logged chains, from 12 ordinary days, 100 slides and 52 falls of tuning seeds. The last two columns count the slides' figures.

| Lower margin | Narrow, of all that could be figures | Usual error, of the figure | Interval over the truth | Too safe by 3 errors |
|---|---|---|---|---|
| 0.7.0 | 64% | 12% | 1,373 | 477 |
| The first design | 23% | 16% | 587 | 97 |
| The same, with the earlier date, as are all below | 23% | 16% | 429 | 55 |
| At least 0.7 of the first chain's drop | 39% | | 662 | 124 |
| At least 1.3 times the fall of the new chain's quartile | 43% | | 542 | 108 |
| At least 4 times that of its median | 41% | 14% | 405 | 86 |
| The same, with an error that reaches the low end | 41% | 21% | 405 | 7 |
| **3.5 times, with that error, the upper margin and the new chain's limit for withholding** | 41% | 21% | 437 | 9 |

So the last column is won by the stated error, and not by a truer figure: a flat 21% did about as well. The column before it is the fair measure.
A factor of 4.5 put too many intervals across 5%. Lowering the top with the median gave 48% narrow, but only 92.7% held.
Ranges that are `changing` keep the first design's margin. Without it, one fallen mode of 16 had a range whose middle would have cleared its alarm.

| On new seeds | First | Second |
|---|---|---|
| `bench days ordinary --seed 9000 --grids 24 --every 16`: time with a figure | 58% | 57% |
| Covered | 80.7% | 80.5% |
| Narrow | 19.2% | 33.5% |
| Intervals and ranges that hold | 95.2%, 97.9% | 95.3%, 97.5% |
| Figures that mislead | 0.69% | 0.28% |
| False warnings in 32 h | 0 | 0 |
| `fall --seed 9100 --grids 16`: the warning's median, and 9 in 10 | 88, 200 s | 88, 200 s |
| 120 slides of 5 and 9 minutes in the modal simulator: intervals over the truth | 870 of 4,044 | 669 of 4,159 |
| Too safe by 3 errors | 112 | 8 |
| 60 sudden falls: old figures dated after the fall | 93 | 56 |

The ordinary days were scored once before, with the factor 4.5, and their 78.1% covered made us look at that measure on the tuning days.

## What no estimator can do

Suppose that an estimator says something of a steady 10% mode for a share p of the time. By the Neyman-Pearson lemma, it must say the same of a sinking mode at least as often as
the likelihood ratio test of that size misses. `must_stand` in `bench/days/bound.py` gives that, for a test that is told both courses, the size of the load noise, and the mode's swing with no noise and no neighbours.
These are 60 grids with a mode of 0.5 Hz that sinks from 10% to 1.5%. A share of 60 is good to about 6 points.

| What is said | Seconds sampled since the change began | p, as measured | Ours | The bound |
|---|---|---|---|---|
| A figure over 5%, after a sudden fall | 18 | 95% | 47% | 21% |
| | 36 | 88% | 25% | 2.5% |
| | 54 | 92% | 13% | 0.6% |
| | 72 | 90% | 5% | 0.1% |
| | 90 | 88% | 0 | 0.01% |
| An interval over the truth, in a slide of 300 s | 108 | 32% | 12% | 8% |
| | 144 | 72% | 35% | 17% |
| | 180 | 87% | 28% | 12% |
| | 216 | 92% | 15% | 5% |
| The same, in a slide of 560 s | 216 | 62% | 17% | 11% |
| | 288 | 87% | 17% | 9% |
| | 360 | 92% | 10% | 2% |

The first row's figures are dated at the fall, so they are true. After that we are about 40 s behind the bound. How much of that is owed to neighbours, noise and the unknown load is not known.
At 0.17 Hz, the bound is 16% after 54 s and 4.5% after 90 s, for a p of 95%. So no date within the last minute makes every figure true.
