# Votes from three areas, and two fitted networks

Current figures are in [the manual](../docs/accuracy.md#a-calm-grid).

## The problem

Release 0.8.0 put a floor under every ambient interval, for a slide that had not shown yet. A steady mode of 6.5% then read "2.2 to 10.0%" (GC1), and 0.5% of ranges were narrow. Its estimator was 13 modules of searches, trackers and vetoes, and a cycling load still got through them as three emergencies (GU1).

## The design

One weighted linear predictor is fitted to three areas' traces. A network turns what it shows at each frequency into a vote. A second network turns order statistics of the votes into an interval and odds. The witness rule is as it was, with 3f spoiled votes.

A prototype, which was fitted for four core-hours with other tools, compared the sizes of a group on `bench days ordinary`.

| A vote comes from | Covered | Narrow | A figure |
|---|---|---|---|
| Two areas | 88.3% | 39% | 56% |
| **Three areas** | 91.4% | 62% | 68% |
| Four areas | 89.7% | 69% | 62% |
| Two areas, with two traces each | 92.4% | 63% | 76% |
| Three areas, with a tenth of the training | 91.4% | 53% | 63% |

Two traces in each of three areas have still not been tried. The prototype's second trace was chosen with knowledge of the true shapes, which a live area lacks, and six traces would cost about three times as much to fit.

## What changed from the prototype

- **Training.** It gained square waves, tones that wander or come and go, tones in the sensors alone, plain noise, a wandering grid frequency, spikes, wandering modes, and fleets of 1 to 10 areas. It lost the linearised WECC, NPCC and Nordic grids, which cannot be rebuilt from seeds.
- **Size.** The votes saw 19,100 simulated hours, which is about a third of the prototype's data, and the network is smaller. That is the likely reason why the shipped model is less narrow than the prototype's 65%, but it has not been shown.
- **Steadiness** was added to the inputs. Its gain was not measured by itself.
- **One network** gives the interval and the warning, where there were two. It has a further output, the odds of being under 3%, which decides whether a range may lie wholly over 5%.

## Trials

The votes' network was tried on 5,500 hours, for 1,500 steps. The error is that of a damping's logarithm on held-out hours of the three generators.

| Setting | `bench` | `network` | `modal` |
|---|---|---|---|
| Weight decay of 0.04 | 0.183 | 0.238 | 0.177 |
| That, with noise on the inputs | 0.181 | 0.229 | 0.176 |
| Weight decay of 0.3 | 0.178 | 0.232 | 0.173 |

One network of five layers of 176, fitted to the same 19,100 runs on nearly twice as many rows, took the error of a fleet's median on `bench days` only from 0.118 to 0.114. Narrow ranges went from 53% to 55%, and those that hold from 94.8% to 94.1%. So more data should be tried before a larger network.

The interval's network was tried on held-out fleets of `bench days`. Shares are of listed modes.

| Setting | Hold | Narrow | Covered |
|---|---|---|---|
| 1,500 steps, noise of 0.1 | 93.7% | 55% | 90.9% |
| 700 steps, noise of 0.25 | 95.9% | 47% | 92.9% |

We took a setting between those. The rows below are from 16 ordinary days and 20 falls, with seeds from 100. Those days are harder than the manual's.

| Change | Covered | Narrow | Falsely safe after a fall | Median warning |
|---|---|---|---|---|
| `DOUBT_ODDS` of -3, `WARNING_ODDS` of 2.3 | 87.0% | 41% | 55 s | 112 s |
| -4 and 1.5 | 84.7% | 41% | 50 s | 88 s |
| The first, with margins a tenth narrower | 84.7% | 54% | | |

We took -3.5 and 2, and left the margins alone, since coverage comes before narrowness.

**Doubt buys little time.** Of 44 held-out readings that showed a sunk mode as over 5%, doubting a tenth of the healthy readings would have caught only 18. No rank of the votes' own odds did better. Most of the time is spent before the samples show anything. A piece lasts 18 s, and takes 9 to 15 s more to reach a record. Shorter pieces are what could still gain.

The run on the unseen generator was made while the three rules below were being added, so its cases did not all have them.

## Three rules that are not fitted

- **A size that is too steady is a tone.** A tone that wandered by 0.012 Hz was voted a mode of 2% on 4 grids of 4. The band of the steadiness inputs is so narrow that it turns wander into changes of size. In a wide band, 59 true poor modes scored at most 1.1. The tones scored 2.6 to 3.8, and those that wandered by 0.03 Hz scored 0.9 to 2.6. The limit is 1.3. This should become an input at the next fitting.
- **A drowned minute casts no vote.** With three minutes of noise at 30 times the usual size, an area still voted on the calm before, with a new date.
- **A vague range must be surer to be listed.** A forcing left humps such as "8 to 33%". Asking odds of 1.3 of every healthy range cut false listings from 0.11 to 0.04 a record, but cost 2.5 points of coverage. Asking 2 of the vague ones alone cut them to 0.09, for 0.1 points.

## Wrong guesses

- The intervals seemed to hold only 90% on crowded grids, with many false warnings. Most of those were poorly damped local modes, which the labels had matched to a nearby inter-area mode. With the labels mended, 92% held, and the false warnings in all sources fell from 25 to 8 in 10,000 peaks.
- Tuning the array code of the inputs gained nothing that could be measured. Their cost is spread over many small steps.

## What got worse

The old estimator had a rule for each of several rare cases, and the networks saw too few of them: [XM1](bugs/xm1-moved-mode-taken-for-a-line.md), [XM3](bugs/xm3-wandering-mode-has-no-alarm.md), [DY5](bugs/dy5-tone-beside-a-mode-warns.md), [UW2](bugs/uw2-forcing-draws-modes-to-it.md) and [OD1](bugs/od1-poor-modes-read-high.md) are open. Fleets of under ten areas get fewer figures. A loud tone can hide a lone area's neighbouring modes.

## A cluster of two releases

A leader of 0.8.0 allows for two spoiled votes a liar, so a new area does not answer it. Answering with a second fit, of one partner, would have kept old code alive for a few minutes' use. A new leader takes old votes, and gives a wide range while they are the majority.
