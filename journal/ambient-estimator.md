# The ambient estimator

**Problem.** Each area must vote on damping from 20 minutes of load noise, alone, in a few milliseconds.
The goal was an error within 1.5 times √(ζ / ωT). Current figures are in [the manual](../docs/results.md#damping-on-a-calm-grid).
This is the one-area design, which [pairs](ambient-pairs.md) and [the checks](ambient-checks.md) built on.

## What an area can see

The plan was to keep a few spatial channels an area. Spectra of the sensors' principal components
showed that this was mostly a waste. The second is 20 to 30 dB under the first, and in many areas holds
no inter-area peak at all. In the first, peaks stand only about 10 dB above the valleys between them.

The limit assumes that a mode's skirts can be followed for ever. Here they sink into the neighbours'
within a few half-widths. The Cramér-Rao bound for one area's signal, with the floor known and no sensor
noise, is 2.1 times the limit. The median over areas gains little, as they share the load noise. Only
the areas' signals together could separate the modes, and local estimates may not depend on other areas.

So an area keeps one signal. That also removed the hard part of the plan: a spatial basis that must stay
the same for 20 minutes while sensors come and go.

## Estimators tried

Ten grids of each family, 20 areas of each. The figure is the rms error of the areas' median, over the
limit, for modes that 6 of the 20 voted on. Junk is the share of votes near no inter-area mode.

| Estimator | stiff | crowded | close | Junk |
|---|---|---|---|---|
| Canonical variates (CVA), 1 channel, 24 lags, order 14 | 3.3 | 4.7 | 4.5 | 38% |
| CVA, 2 channels, 12 lags, order 18 | 8.3 | 13.1 | 8.6 | 53% |
| CVA, 2 channels, 20 lags, order 18 | 2.8 | 4.6 | 5.5 | 42% |
| CVA, 4 channels, 20 lags, order 18 | 4.7 | 8.4 | 6.0 | 39% |
| CVA, 4 channels, 20 lags, order by a criterion | 3.7 | 5.8 | 5.5 | 44% |
| CVA, 3 channels, 15 lags, poles by shift invariance | 3.1 | 4.5 | 3.0 | 46% |
| Whittle, cubic floor in the logarithm | 2.7 | 2.7 | 3.1 | 6% |
| The same on the first principal component, not the mean | 2.7 | 2.8 | 3.2 | 6% |
| Whittle, floor of three powers of f | 2.7 | 3.0 | 3.3 | 7% |
| The same, with skew held near 0 | 2.2 | 2.4 | 3.2 | 6% |
| The same, adding resonances at 2 deviations, not 3.5 | 2.6 | 2.6 | 2.5 | 6% |

Subspace methods were the favourite, being efficient in theory and free of iteration. They overstated
damping, more so with more channels and fewer lags. The likely cause is that the anti-alias filter and
the local modes use up states in every channel. They also claimed errors of 1.3 times the limit while
making errors of 3 or more.

Whittle's likelihood looks only at the band, can leave out a tone's bins, chooses its order by a test, and
gives errors that match its scatter. The floor of three powers gave no smaller error than the cubic, but
a few more modes. Skew stays, with a prior of 0.1: the simulator's loads are independent, which is why
holding it at 0 looks better, and real ones are not. A lower threshold split true peaks and published
fewer modes (68% against 75% on close grids).

The best subspace variant, on one channel with 30 lags and shift invariance, was as accurate
through the witness rule, and published 69% against 81%. N4SID in each area published 67%.

## What went wrong

- **White loads were an assumption.** A real recording fell by about 35 dB across the band, faster than a sum
  of resonances can. A smooth colour now multiplies the model.
- **The colour then traded places with the floor.** With loads falling as 1/f², the fit reached a false
  optimum with a *rising* colour, and read 7, 5 and 3% as 5.8, 4.3 and 2.3. A looser prior made it worse.
  Dividing out the trend first, and keeping the colour stiff until all resonances are in, gives 7.6,
  5.2 and 3.0.
- **The real 0.41 Hz peak was given no vote**, for a relative error over the limit. The sharpest
  peaks are the least certain in proportion, and the ones that matter most. A peak with an error under 1
  point now always votes, so that it is at least listed.
- **A sharp mode or a tone?** At 22 times its neighbours, the line test took a natural 1% mode for a tone
  on 1 grid of 10. At 45 it did not, but a faint resonant tone got through on 1 of 5, and turned 4.0% into
  1.2%. The threshold is 32.
- **The windows' limit on error did not fit.** Here error grows with damping: a 0.18 Hz mode at 10% has 2
  points after 20 minutes. The limit is 35% of the damping. The interval is symmetric in the logarithm, so
  a reading that is low by chance does not also get a low upper end, on which alarms are judged.
- **Memory.** A forked area that has only fitted windows gains 0.8 MiB of private pages from ambient fits,
  against a hope of 0.3. Two thirds are the interpreter's pages, copied as more code is touched. Warming
  the parent up, and smaller matrix products, each saved under a tenth.

## Tones that come and go

A resonant tone of 1.5 mHz for 5 minutes made modes of 4.0 and 4.7% read 2.3 and 1.5%. It was too weak to
be cut out and too brief to make a line. We had thought the data could not show it, as a 2% mode gives only
five independent amplitudes in 5 minutes. That looked at power alone, and at the sharp mode that the tone
had itself produced. Fitting the model again without the strongest gated sine gains a median of 28 in log
likelihood there, against 9 on undisturbed grids (99th percentile 13 to 21, the highest for a 1% mode).

Misleading modes on 24 grids a row that were used for nothing else, with 110 modes seen:

| Resonant tone | Before | After | Published, before and after |
|---|---|---|---|
| None | 1 | 1 | 75%, 75% |
| 1.5 mHz for 5 minutes | 6 | 1 | 55%, 67% |
| 1.5 mHz for the last 5 minutes | 8 | 1 | 56%, 60% |
| 1.5 mHz for 2 minutes in 6 | 20 | 0 | 76%, 75% |
| 1 mHz for 5 minutes | 9 | 3 | 55%, 67% |

- **Repeated bursts fooled the first search.** Their phases line up at some frequency, so one long faint
  burst explained more than any true one, and left the rest unexplainable. A second search allows only
  bursts under 192 s. In one area's trace with three bursts, wrong readings fell from 10 of 20 to 1.
- **A mode that loses its damping gains as much as a tone**, 9 to 28. Subtracting that "tone" doubled
  the reading, which is the dangerous way to be wrong. So a burst must leave its stretch, and all that
  follows, under 1.6 times the power elsewhere. Bursts may not touch. A current one hides its mode rather
  than correct it. The price: of 24 modes at 0.5% for the last 5 minutes, 8 are published, where 18 were
  (at 1.0 to 5.1%).
- **The threshold is a trade.** On the tuning grids, 96 with a mode at 1 or 2% and 200 with a tone:

| Gain needed | The 1 and 2% modes published | Misleading with a tone |
|---|---|---|
| No search | 92 | 103 |
| 14 | 77 | 3 |
| **16** | 85 | 5 |
| 18 | 87 | 11 |

Those runs asked 8 of each further burst. It is now 7, so that three need what they did at 14. One true 1%
mode in 48 still passes for a tone, and reads 2.8%. Without the wider error it was misleading.
The search raised a fit from 3.5 ms to between 5.2 and 7.7.

## Taking each constant out

We switched off 16 of the tuned constants in turn, on 126 grids of 20 areas: healthy ones, faint tones, ringdowns and falls.
With all of them, the three groups publish 79, 85 and 89% of their modes, with 2 misleading readings and 14 phantoms.

| Without | Effect |
|---|---|
| `ERROR_FACTOR`; `SCATTER_SHARE`; `DOUBT_FACTOR` | 5, 5 and 4 misleading readings |
| `KINDRED_SPREAD`; `PHASE_SPREAD_RAD`; `CORRELATION_SPREAD` | Healthy grids publish 5, 2 and 2 points fewer |
| `SETTLED` | 6 more phantoms after ringdowns |
| The shorter of `LONGEST_BURSTS_S` | Grids with tones publish 4 points fewer |
| `SHARPNESS_GAIN` | None here. On 150 healthy grids, 3 misleading readings for 2, and 2 phantoms for 1. |
| `USUAL_FALL`, `BURST_LEAVES`, `BURST_SHARE`, `BLUNTEST_PCT`, `DRIVE_SPREAD`, `STRAY_SHARE`, `NEAR_REACH_HZ` | Two points or one reading at most |

None was deleted. Those in the last row guard against what these grids lack: steeply coloured loads, a drift, the first
minutes of a fall, or a whole day's chances of a false alarm. A trial that cannot show their effect is no reason to remove them.
