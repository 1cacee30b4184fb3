# A generator that no model has seen

A fitted model fails on what it was never shown, and its own generators cannot say how badly. So each model must also beat the earlier releases on a generator whose author has not read its training.

## The design

`bench/unseen` has one machine in each area, with a governor, a random load and three imperfect PMUs. Its true modes are the eigenvalues of that whole system. The scorers read only what `analyze` returns, so `--python` lets them score any release.

The recordings have frequencies alone, at 30 samples a second, on 10 to 20 areas. So they say nothing of power, voltage, fast swings or large fleets. Only the ringdowns have liars, and those send a twin grid's samples with other dampings.

## The earlier releases, on seed 1

| | 0.8.0 | 0.7.0 |
|---|---|---|
| 64 ringdowns: answered; misleading | 79.6%; 1.18% | 92.1%; 1.47% |
| 24 quiet grids: covered; narrow; misleading | 30.5%; 2.7%; 0.97% | 82.5%; 30.1%; 0.67% |
| 84 swings: seconds to the right alarm; false alarms | 17.7; 4 | 17.7; 7 |

They rank the releases as an outside simulator did, which gave 77 and 87% answered, and 26 and 82% covered.

## The ringdowns' error model

| Answered; misleading | The model | 0.8.0 | 0.7.0 |
|---|---|---|---|
| Seed 1, 64 cases, run four times while the model was made | 92.1%; 1.17% | 79.6%; 1.18% | 92.1%; 1.47% |
| Seed 2, 96 cases, run once afterwards | 87.9%; 0.33% | 76.1%; 0.65% | 87.9%; 0.83% |

It answers as many modes as 0.7.0, and misleads no more often than 0.8.0. That is better than either release taken whole, so it was kept. The counts of misleading figures are small, 7, 10 and 16 on seed 2, so they do not show that it is safer than 0.8.0.

## A wrong guess

The first scorer said that 0.8.0 answers only 52%. A lost plant shifts each mode's resting point, and the scorer took that shift for a swing, so it called 352 modes after trips answerable, where 119 are. It now takes a mode's swing from the differences of its coordinate.

## What is no longer unseen

The ringdowns' failures have been studied. All 18 misleading figures of [the error model](error-model.md) on seed 1 come from five cases in which two smaller steps of power follow a loss. The fit takes the three for one ringdown. That part should now join the training, and the next test needs a new generator. The quiet grids and the swings have been scored only by their totals.

## The second generator of ringdowns

`bench unseen faults` replaces that part. It is an AC network with voltage regulators, simulated without linearising it, and its PMUs take their frequency from the buses' angles. So a short circuit makes them jump, and a tripped line moves the modes.
Its ten families are short circuits, tripped lines, reclosures onto a fault, trips, runbacks, cascades, close modes, two kinds of tone, and a tone that the fault starts. Its author had read neither the training nor the fit.

| Answered; misleading | The error model's second fitting | 0.8.0 | 0.7.0 |
|---|---|---|---|
| Seed 1, 80 cases | 87.2%; 0 of 1,727 | 68.2%; 6 of 1,248 | 87.2%; 8 of 1,702 |
| Seed 2, 80 cases, run once afterwards | 87.5%; 2 of 1,714 | 71.4%; 1 of 1,225 | 87.2%; 1 of 1,660 |

It again only ties 0.7.0's answers, with 2 misleading figures for 9. With no limit on its risk, it answers 93.2% of seed 1, and 1.28% of its figures mislead. Those who fitted it saw only totals, so this generator is still unseen.

The error model's third fitting, of commit 1cd3a525, answers 91.5% of seed 2 (851 of 930). Of its 1,899 figures 2 mislead, and 97.7% of the intervals hold. Nobody who fitted it had run that seed.

The ambient networks of commit c8269309 cover 87.0% of the time on seed 2's 24 quiet grids, and 59.0% narrowly. Of 7,007 figures, 0.49% mislead. There is no false warning, and a fall is falsely safe for 23 s and warned of after 90 s.

## Release 0.9.0

Seed 3 of the ringdowns was run once, for [the comparison of releases](../docs/releases.md). It has 792 answerable modes.

| | First version | 0.7.0 | 0.8.0 | 0.9.0 |
|---|---|---|---|---|
| Answered | 73.5% | 86.0% | 69.9% | 88.8% |
| Misleading | 82 of 1,311 | 10 of 1,543 | 8 of 1,117 | 6 of 1,746 |
| Intervals that hold | 83.8% | 97.5% | 97.7% | 95.4% |

That is 2 to 3 points under seeds 1 and 2, and further from the goal of 92%. On seed 1 of the quiet grids and the swings, commit 95024606 gives the same totals as before. The first version takes 26.7 s to the right alarm there, misses 11 of 54, and raises 141 false alarms.
