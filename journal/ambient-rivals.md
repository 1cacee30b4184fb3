# A fall against its rivals

This ends DY3, and narrows DY4 and DY5. It replaces the search for bursts and the test of steadiness after a drop, from [the checks](ambient-checks.md) and [the tracker](ambient-tracker.md).
Current figures are in [the manual](../docs/accuracy.md#a-calm-grid). Those here are from tuning seeds, with 20 areas of which two lie.

**Problem.** The tracker has one explanation for power that comes at a mode: less damping. Tones gave four false warnings in 32 simulated hours, and one on real mains. So did loads that became restless.

## The design

Whitened by their own past, the traces are white noise plus whatever has come. A fall adds a narrow peak, a tone a line, and a harder drive or a moved frequency a wide peak.
Each gets a likelihood in the mode's band, summed over its possible starts. A warning needs the fall to beat no change by 14, a tone by 2, and the healthy explanations by 1.3.

| Design | Outcome |
|---|---|
| Find any surge with no model, and judge it by its width | It failed. After 96 s, a narrow peak lost to a line by 2 to 5 in true falls, and by 4 to 8 in tones. It survives as the search for bursts. |
| **Give the fall the mode's own frequency, shape and drive** | Of 60 tones beside a mode, 40 warned without the rival and none with it. The median of 20 falls went from 48 to 54 s, with no rival for a healthy drop yet. |
| The tracker's odds, only capped by the rivals | Falls in 100 s, and slides 66 s after 3%. |
| **The fall's own likelihood as the trigger** | 70 s and 30 s, with healthy peaks about as high. At a margin of 2 over the healthy rivals, not 1, it is 112 s and 72 s. |
| A further rival that keeps its size while its phase wanders | It beat a quarter of the true falls, and stopped no false warning in 24 tones. Deleted. |
| The loads' level as a geometric mean over frequency | A fall gained up to a fifth more. We took it out while chasing another fault, and did not measure it alone. |

## Each change by itself

- **The model leaves out the last 150 s.** One that was fitted across a change had bent to it. A harder drive became a resonance at 4%, and a true fall gained half as much.
  The price is that a very deep fall reads higher at first: 140 s after a step to 1%, the median is 1.5%, where it was 0.9%.
- **Bursts are taken out before the fit, at every frequency.** Listed peaks that are no mode fell from 0.19 to 0.03 a record, and both false warnings of "poor damping" went.
  The traces' own whitening had learnt to expect long bursts, so a blunter one finds them. A steady 2% mode then lost its own swells and read 3.1% in one case of ten, so doubtful bursts are given back.
- **The other frequencies say how likely a new drive is.** After 96 s of restless loads they misfit by about 25, and after a fall by about 0. One unrelated tone then delayed a warning from 56 to 408 s, so the worst band is left out.
- **A jump of the frequencies is looked for every 6 s,** and not only at a new fit. Misleading figures in the 20 minutes after switching fell from 5.2 to 2.0% on the same 8 grids.
  A loud tone pulled every mode's regression and passed for such a jump, so no piece now counts for much more than usual.

## Wrong guesses

- We dropped the healthy rivals once a change was old, by the tracker's mean age. That age is also large while the tracker is not yet convinced, which gave two false warnings.
- We let a tone run only until the present. When one stopped, the fall's likelihood faded more slowly than the line's, and won.
- We gave a burst that still sounded back to its mode, though the tracker hears it too. That raised an alert on Wuhan's `110_ref.wav`. So those recordings are no longer a held-out test.

The seeds from 2,000 and from 3,000 each showed a fault, and so became tuning seeds. The manual's are from 5,000, but for a fault every 36 s, which was not run again.

## Where the width is lost

A narrow interval needs an error under about 12.7% of the damping. `python -m bench.days.ceiling` gives the bound for a damping that drifts, over 16 grids. It leaves out steps, tones and a wrong count of modes.

| A vote reads | The best vote that is surely honest errs by | Modes for which that is narrow | The middle vote errs by |
|---|---|---|---|
| One trace | 15.2% | 30% | 34.4% |
| **Two** | 10.8% | 80% | 12.9% |
| Two, and the next area's as a stand-in for a line's flow | 9.7% | 91% | 11.0% |
| Three, at a budget of 3f | 9.8% | 91% | 10.5% |
| Four, at 4f | 9.2% | 94% | 9.5% |

Drift alone costs a noiseless observer 7.7%. Our clear modes err by 11 to 12%, which is near the pairs' bound. A third signal would take a tenth off, for a 3 x 3 model, so it was not built.

| Change, on fresh fits of 64 to 96 days | Narrow | Figures that hold |
|---|---|---|
| Before | 42% | 94.2% |
| Margins fitted anew, about the plain median | 47% | 94.7% |
| About a clipped mean, weighted by precision | 52% | 94.7% |
| About the median of the 4f + 1 best votes | 52% | 94.7% |
| **About a weighted median, held within the proved range** | 55% | 94.6% |
| And a range's top no longer reaches one pair's own 95% limit, above 5% | 58% | 94.7% |

Most of that did not survive running days on other seeds, which had 49% narrow, but only 91.3% of the figures and 93.2% of the ranges holding. Rescaling those records:

| Margin for drift | Factor on ranges | Figures that hold | Ranges that hold | Narrow |
|---|---|---|---|---|
| 0.145 | 1 | 91.3% | 93.2% | 49% |
| 0.17 | 1 | 92.8% | 94.1% | 41% |
| 0.17 | 1.15 | 92.8% | 96.6% | 37% |

We chose 0.17 and 1.08, because holding is a promise. The errors have heavy tails, so each point of holding costs five of narrowness.
On the seeds from 5,000, with liars, 93.9% of the figures and **94.3% of the ranges alone** then held, and 42% of the time was narrow. That is just short of the 95% that a range promises.

## Open ends

[The false rate](ambient-false-rate.md), [the groups](ambient-groups.md) and [the cost](ambient-cost.md) have since taken up 1, 2, 3 and 6.

1. **No week has been simulated.** With `--every 32`, an hour costs 44 core-seconds, so a week is still two core-hours. The fits are nearly all of that, so cached traces would not help.
   A large drop that stays healthy can warn: seed 3011 of `ordinary` went from 29% to 8.5% at 0.2 Hz and did so, and is still at the threshold (DY6).
   The seeds from 5,000 had two false warnings in 32 hours, with a record only every 32 s: one of DY5 and one of DY6. Raising `FALL_OVER_TONE` to 5 and `FALL_OVER_HEALTHY` to 2 should stop both, and costs time.
2. **Narrow and covered miss their goals.** Find what makes the heavy tails. We guess at steps that have not shown yet, and blends. About 9% of the modes are not listed, most of them within half a width of another.
3. **The fits cost more,** by about 30% in one profile of an early version, and by more in a later one on a busy machine. `weigh` and `find_bursts` are a quarter of it. Fitting the model every 8 minutes is untried.
4. The code grew. `checks.py` and the notch in `calm.py` still deal with wandering modes and lasting tones, which the rivals do not.
5. After restless loads begin, only 86% of the intervals held on 8 fresh grids, with the margin of 0.145. Two modes read a quarter too low from their new, short spans.
6. In slides, the median of the last moment shown as over 5% was 8, -24 and 32 s on three sets of seeds and versions. It was -16 s before this design, on a fourth. Compare them on the same seeds.
7. A ringdown sharpens only the gateway's answer, and that gain is not measured. The tracker does not use it.
