# A wary chain for the ambient figure

**Problem.** One prior, of a change in 30,000 s, decided both when to warn and when to stop certifying. A mode at 3.9% was certified as 10.1% (7.8 to 13.1).
A slide from 10% to 6% in 275 s gives only about 3 nats even without noise, so no threshold can catch it in time. The interval has to allow for it.

**Design.** Each area runs the same evidence through a second chain, which expects a jump and a slide every 2,000 s, and a jump with any disturbance. Its 2.5% quantile goes with the vote.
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
