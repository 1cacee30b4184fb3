# Tracking each mode's damping

This ends DY1, DY2 and LT21. It replaces the search for changes of [the checks](ambient-checks.md). Current figures are in [the manual](../docs/accuracy.md#a-calm-grid).
Those here are from the tuning seeds of `bench days`, which are under 1,000, with 20 areas of which two lie.

**Problem.** A figure was the mean of 20 minutes, until a separate test found a change and fitted the mode again. A slide has no one moment, so a mode that slid from 8% to 0.5% was shown as over 5% for a median of 136 s after
it had passed 3%. A warning lasted 432 s after the recovery. And the span could not be longer, so only 19% of the time had a narrow interval.

## The design

A pair's model of the whole span stays as it was. From it and the traces' own linear predictor come two filters for each mode. The predictor's errors, regressed on their outputs, give the change of the mode's decay and frequency in each piece of 18 s.
A table, worked out from the model, says what that regression finds for each true damping, so a large change is read rightly too. A hidden Markov chain adds up the pieces. Its damping drifts, jumps or slides.

The votes are still each pair's own, so the proof of P4 is as it was. A warning needs more than 2f pairs' own odds, which is P7.

| Considered | Why not |
|---|---|
| A pooled tracker in the coordinator | In an earlier study, four liars faked a fall on 32 of 60 grids. |
| Each mode's power in a band, against its past | It takes loads that swell for a fall, and took 143 to 169 s in that study. |
| An exact likelihood for each damping and frequency, by a bank of predictors | It needs about 200 predictors for each model. The regression needs one, and ignores a small move of the frequency by itself. |
| Closed-form odds for each moment of a change | After a fall and a recovery, the time before the last change has no one damping. |

## Each change by itself

"Snapshots" are three fresh fits on each of 32 ordinary days.

| Change | Covered | Narrow | Intervals that hold | Median error, points |
|---|---|---|---|---|
| The tracker, with a span of 1,200 s | 80.1% | 16.5% | 98.2% | 1.03 |
| 2,400 s | 83.9% | 26.2% | 97.2% | 0.82 |
| **3,600 s** | 84.2% | 32.2% | 97.3% | 0.78 |
| That, with margins 0.85 times the best pairs' | 83.7% | 47.0% | 94.7% | |
| 0.7 times | 80.6% | 56.5% | 89.3% | |
| From 0.85: a flat first belief | 83.7% | 46.8% | 94.7% | 0.78 |
| Twice the spread in the prior of like damping | 82.5% | 43.5% | 95.1% | 0.77 |
| Half the drift | 82.5% | 48.5% | 93.7% | 0.76 |
| A resonance must gain 5, not 7 (phantoms rise by a quarter) | 84.4% | 45.9% | 95.5% | 0.78 |
| A jump every 11 hours, not 4 | 83.9% | 50.1% | 94.8% | 0.77 |
| **As chosen:** uneven margins, and more for the votes' scatter | 84.9% | 45.4% | 95.2% | 0.77 |

The span is the one large gain, and the tracker is what makes a long span safe. The rest only trades narrowness against holding. Readings run about 5% low, and 15% for modes over 15%. We guessed that the prior was counted twice, but a flat one changed nothing.

## The threshold

These are for 20 falls to 2% and 12 slides, with the highest value on 12 healthy grids of 80 minutes. One of those had a false warning at any useful threshold, away from its true modes.

| The pairs must reach | Fall, median s | Slide, median s after 3% | Highest on healthy grids |
|---|---|---|---|
| Log odds of 0 that it is under 5% | 84 | 4 | 0.3, 0.2, 0.1, -0.6 |
| 2 | 128 | 56 | |
| 3 | 140 | 104 | |
| A median under 3.5% | 100 | 36 | 4.3%, 4.8%, 4.8%, 5.6% |

The healthy peaks fall off by about a factor e for each unit of log odds, so one a week needs about 3. A deep fall is further from every healthy mode, so the rule takes either: odds of 3 under 5%, or of 0.5 under 3.7%.
That rate is an extrapolation from 16 hours.

`bench days bound` gives 123 s for Page's test on a noiseless mode, at one false warning a week, if it must ignore every damping over 6%. We can match that only because the chain knows where the mode was.

- **One piece may prove only so much.** A steady mode of 3% read as 7% for some seconds, after one unlucky kick. Each piece now misleads with a chance of 1%. With that and rarer jumps, the median fall went from 88 to 128 s, before the second level brought it back to 104.
- **Recoveries have their own rate.** One every 30 minutes cleared in 96 s, but made steady poor modes flicker. One every 2 hours cleared in 200 s. Now only a mode that has fallen within the span gets the high rate.
- **A trip before the fall blinded the series.** The loud run that is cut out lasts while the mode is large, and one fall of 20 had no votes for over a minute. The tracker now goes on through a minute that is up to six times as loud as usual.

## A fall, or a peak that has come

To the tracker, a narrow peak that was absent reads as a mode that was well damped. On 22 hours of Wuhan's mains, that gave 6 false warnings.

| A fall needs | False warnings |
|---|---|
| Three minutes in which the tracker was sure of over 5% | 6 |
| A resonance over 5% in a fit of the earlier samples, with an error under 60% | 7 |
| **One that could have been published:** 280 s, and an error under 35% | 0 |

Those counts are from records every 18 s. The whole of `bench mains` at 8 s raises one alert, which is [DY5](bugs/dy5-tone-beside-a-mode-warns.md). The recordings last ten minutes each, which flatters the last rule.

We deleted the search for bursts, expecting the tracker to see each burst come and go. Readings were then up to 7 errors low, so it is back, as a rival reading. It once explained a slide away, so it never applies to a mode that has fallen from health.

## When the grid itself changes

An hour's model is wrong for an hour after the grid has become another. We found that only by adding such days to the benchmark. These are the shares of misleading figures in the 20 minutes after, on 8 grids.

| | All frequencies fall by 3 to 15% | Some loads become restless |
|---|---|---|
| Release 0.6.0 | 11.9% | 0% |
| The tracker alone | 16.7% | 17.2% |
| Starting again where the whitened spectrum changes broadly | 13.2% | 0.4% |
| And where the regression's frequencies change | 8.1% | |
| And following frequencies three times as fast | 4.6% | |

The spectrum alone hardly shows a move of half a mode's width, with frames of 18 s or of 36 s. None of these cost anything on ordinary days. [DY3](bugs/dy3-driven-harder-reads-as-a-fall.md) and [DY4](bugs/dy4-old-frequency-after-switching.md) remain.

## Delay and cost

The newest piece is now renewed every 6 s in its old slot, so the stored format stays. That cut the samples' mean age from about 26 s to 14.
A model of an hour takes 60 to 100 ms, against 15 to 26 ms for 20 minutes in release 0.6.0, and the worst of 40 hostile traces took 0.41 s. So areas take turns for every model, even when a fall makes all of them stale at once.

## Open ends

[A fall against its rivals](ambient-rivals.md) has since replaced the threshold and the search for bursts, and has further open ends.

1. **A tenth of the modes are not listed,** and that is most of the time that is not covered. They are close pairs that two traces blur, and modes that few areas see. No constant changed it. A third signal in each pair, such as a line's flow, keeps the budget at 2f, and is the next thing to try.
2. **On outside grids the readings run low,** and too few intervals hold. Find out how much of that is a neighbouring mode.
3. `bench delay` has not been run with the costlier model. The newest piece is cleaned three times as often, which matters for an area of 1,000 sensors.

## The steps and the figures at release 0.7.0

### Method

The code is in `estimator/area/ambient/`.

| Files | What happens |
|---|---|
| `trace`, `history` | Every 18 s, the sensors' frequencies are cleaned, filtered and reduced to 3⅓ samples a second. |
| `calm`, `bursts`, `breaks` | Disturbances, gaps and tones are taken out. So is all before the grid's last change. |
| `whittle`, `search`, `baseline` | Every 8 minutes, or sooner after a change, the pair's cross-spectrum is fitted as a background plus resonances. The last 150 s are left out, so that the model can judge them. |
| `checks`, `envelope` | A peak whose size never varies is a tone. A wandering frequency is followed. |
| `evidence`, `tracker` | Every 18 s, a linear predictor's errors update a chance for every damping, which may drift, jump or slide. |
| `rivals` | Where the damping seems to have dropped, a fall and each rival explanation get a likelihood. |
| `estimate`, `votes` | The vote is the median damping. With it go the odds of a fall, and 64 phases for the shape. |

The trace is kept in `data/<area>/ambient.trace` until one of the area's streams is removed or changed. The file has 51 KB of slots, each with a format number and a checksum. It is never synced, so a power cut
may leave a gap.

### Measured

The command is `./run bench days KIND --seed 8000 --grids N`, on seeds that nothing was tuned on. Sets of 15 grids differ by several points.
Each grid has 20 areas, and the two that swing most lie. Its modes of 6 to 20% drift and step, among small trips, gaps and tones. Sensors are not simulated.

A mode is *covered* while its interval or range holds its damping, and is narrow or wholly on one side of 5%. *Narrow* means at most 4 points wide, or half the damping.
A figure *misleads* if no true mode is within 0.03 Hz and 3 standard errors. The peer (`--peer --span 1200`) is a central subspace fit, to which we gave 1.5 times the least possible error.

| `ordinary --every 16` | This release: 127 grids, a week | Its first 15 | 0.6.0, those 15 | Peer, those 15 |
|---|---|---|---|---|
| Listed | 92% | 94% | 89% | 98% |
| With a certified figure | 59% | 58% | 51% | |
| Covered | 84% | 85% | 77% | 65% |
| Narrow | 49% | 50% | 17% | 63% |
| Intervals that hold | 94.3% | 91.5% | 91.3% | 66% |
| Withheld ranges that hold | 96.0% | 93.5% | 94.3% | |
| Median error, points | 0.86 | 0.96 | 1.34 | 1.26 |
| Figures that mislead | 1.1% | 2.2% | 2.9% | 20% |
| Shapes with a large swing on the wrong side | 0.4% | 0.4% | 29% | |
| False warnings | 1 | 0 | 9 | 23 |

| Seconds: the median and 9 in 10, of 20 grids | This release | 0.6.0 | Peer | `bound` |
|---|---|---|---|---|
| `fall` to 2%, until the warning | 128, 272 | 96, 256 | 56, 128 | 75, 203 |
| From its recovery until the record is clear | 104, 160 | 448, over 480 | over 480 | |
| `slide` from 8% to 0.5% in ten minutes: from 3% until the warning | 104, 216 | 144, 232 | 64, 208 | 39, 154 |
| From 3% until it is last shown as over 5% | -32, 40 | 136, 224 | 88, 160 | |

The bound, from 15 grids, is for an ideal test at one false warning a week. It sees each mode alone, knows its drive, and has no delay.

| Other trials | Result |
|---|---|
| `outside --grids 6`: two hours each of linearised WECC, NPCC and Nordic 44 | 71% of the time has a figure or a useful range (in the first three hours, 66% against 58% for 0.6.0). 86% of intervals and 95% of ranges hold, 1.3% of figures mislead, and 8% of shapes are wrong. The peer has a figure for 90%, of which 23% mislead. |
| `analyze` with a fault every 36 s, on 5 grids | The one answer is a fresh figure 96% of the time. |
