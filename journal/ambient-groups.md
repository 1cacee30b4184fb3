# Larger groups, more signals and a pooled figure, against the pairs

**Problem.** Only 42% of the time had a narrow interval, against a goal of 60%. All figures here are from tuning seeds of `bench days`, with 20 areas of which two lie.

## Where the error comes from

An interval is narrow at about 25% either way, and 94% of our errors are within 26%. So the narrow share is very sensitive: a set of 32 grids with 5% less error had 59%, where 128 grids had 49%.
Earlier comparisons on 24 grids could not tell such a difference from chance.

| Mean error of a damping's logarithm, on 128 days | Whole | A day's mean | About that mean |
|---|---|---|---|
| Ours | 0.107 | 0.077 | 0.081 |
| Our tracker, told each mode's own swing and drive | 0.065 | | |

So much of it is in the hour's model, and not in the tracking. With three draws of the noise on each of 40 grids, that model errs by 6.9% from draw to draw and by 5.5% from grid to grid.
A mode alone would allow 3%. Tones, trips and drift together raise the first figure only to 7.8%. The rest is the price of not knowing each mode's drive, its neighbours and the floor.

## The designs

`python -m bench.days.designs` runs them on 30 days, with the product's own tracker and certificate. Those days are easier than most, so compare only the rows.

| A vote comes from | Budget | With a figure | Covered | Narrow |
|---|---|---|---|---|
| **A pair** | 2f | 66% | 88.9% | 59.6% |
| Three areas, as two pairs that are merged by precision | 3f | 62% | 89.9% | 61.1% |
| Four areas, as three pairs | 4f | 56% | 85.6% | 58.1% |
| A pair with a second channel in each area: half of its sensors less the rest. Three fits are merged. | 2f | 73% | 91.7% | 66.2% |
| A pair, and a pooled subspace fit moves each figure by the 0.25 point that a box allows | 2f | 66% | 88.9% | 59.6% |
| The same, moved towards the truth | 2f | 66% | 89.6% | 60.1% |

A larger group loses to its budget what it gains, and the box is too small for any pooled fit to matter. The second channel does gain. It was not taken, since it triples the fits and was measured last.

**A joint fit of each group** by subspace identification was tried too, on 120 steady hours with no liars, where the truth picked the poles.

| | Our pairs | Subspace, 2 traces | 3 | 4 | All 20 |
|---|---|---|---|---|---|
| Modes found | 91% | 82% | 88% | 94% | 91% |
| Mean error | 0.066 | 0.118 | 0.082 | 0.069 | 0.111 |

It needs four traces, and so a budget of 4f, to match our two. Its orders were not tuned, which hurts the last column.

**Better votes.** Each row is one change, on three fresh fits of each of 64 days. Only the first two differ from chance.

| Change | Mean error | Covered |
|---|---|---|
| **The load noise is made even before the fit** | 0.1047 to 0.1023 | 85.7 to 86.7% |
| No search for bursts | 0.1082 | 86.0% |
| A drift of 0.21 an hour; twice the jumps; fewer flukes | 0.1022; 0.1025; 0.1019 | 86.0 to 86.3% |
| Tighter priors on correlations; on phases | 0.1017; 0.1020 | 86.8; 86.9%, and worse on outside grids |
| A looser prior of like damping; 128 bins; a gain of 5 for a resonance | 0.1023; 0.1032; 0.1033 | 86.7; 86.2; 87.5%, with three times the phantoms |

Letting rough votes abstain raised narrow by 3 points, and lowered covered by 5.

## What was chosen

The pairs stay, and the coordinator reads them better.

- The interval's middle is Tukey's biweight, and no longer a weighted median: the error goes from 0.109 to 0.107.
- The scatter that widens it is weighted by precision, and rough votes, which read low, are raised by up to 7%.
- The margins were fitted by likelihood on 128 days. Together, narrow goes from 43 to 47%, while 94% of the figures and 96% of the ranges hold.
- A rough peak with few witnesses is left out only under 0.3 Hz, where the grid's common motion makes humps. Covered gains 1.9 points, with no more phantoms.

We guessed that the range which P4 proves was what made the ranges wide. It is too wide by itself for only 1% of the listed modes.

## Open ends

Narrow misses its goal. **Build the second channel first:** it gained 7 points of narrow and 3 of covered, and P4's proof stays. It needs a second trace in the file and on the link,
a split of the sensors that lasts from piece to piece, and a cheaper fit than three pairs. Its gain depends on areas that span several plants, and is not measured on outside grids.

On outside grids, two of the 14 modes lie within 0.03 Hz of another and are seldom listed. Four are at 5 to 7%, where a range is seldom narrow enough to be useful. One of those is scored against a local mode beside it, which is most of the intervals that do not hold.
None of the constants above did better there by more than chance.

The one design that is not built is Whittle's fit of three traces together. `bench.days.ceiling` gives it a tenth less error, which we guess would bring narrow near 60%.
It would cost a budget of 3f, a second link for each area, and more CPU.
