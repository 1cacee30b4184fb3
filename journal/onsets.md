# Finding where a disturbance began

## Problem

A fit across an onset is wrong in the same way in every area, so no vote catches it. Starting late
costs the loudest seconds. A disturbance is a sharp kink only in its own region; three regions away it is a
swell that takes seconds, and local modes ring at several mHz on top of it.

## Options

All on 56 grids of the tuning families, with 11 to 31 of each grid's 400 areas.

**Prediction error of a short autoregression** (10 lags at 5 samples/s, robustly reweighted) was the
first design, because it is the textbook one. It missed the onset in 34% of the fits after a single
disturbance and 63% after an overlapping one, whatever the lags and threshold. A predictor follows a smooth
swell step by step. Recursive residuals at 2 to 3 samples/s did no better.

**A jump in size against the last 5 s** finds a disturbance on a quiet grid well enough: 93.1% of modes
answered, against 93.9% with the true onset. On a ringing grid no variant sufficed. At 1% false alarms:

| Signal | Second disturbances found |
|---|---|
| Slope, below 0.7 Hz | 35% to 42% |
| Bend | 28% to 36% |
| Band around 1 Hz | 34% to 40% |
| Each sensor's bend, rms | 30% to 34% |
| Recursive residuals | 2% to 16% |

**A score test on the fit's residual** asks how much an impulse into the fitted modes at each moment
would explain. Taken alone it looked poor: at 10% false alarms it found 42% of the disturbances that the jumps
had missed, since a fit with spare poles absorbs much of a disturbance. A flat impulse in place of the modes'
own response found 24%.

It works because a false alarm is cheap. The area fits again from the suspected moment, and keeps the
new fit only if its noise is clearly lower. And the median needs only most areas to be right.

| Overlapping disturbances, without the damped family | Answered | Misleading |
|---|---|---|
| Jumps alone | 87.5% | 7 of 383 |
| **Jumps, then the score test and a second fit** | 95.1% | 1 of 395 |
| The same with no threshold on the score | 88.4% | 0 of 334 |
| The true onset | 96.4% | 2 of 371 |

Single disturbances stayed at 99.7%.

## A forecast after all

With [tied phases](disturbance-phases.md), the true onset was worth 0.6 point of answered share. Under a
tone, the jumps missed 12% of the disturbances, and their timing was off by −0.3 to 1.2 s. One robust linear
predictor, fitted to the whole 28 s, was tried again on 308 grids:

| Looks ahead | Missed, quiet grid | Missed, under a tone | Late by, 10% to 90% |
|---|---|---|---|
| 0.1 s, from 14 steps | 47% | 37% | 0 to 0.4 s |
| 0.5 s, from 24 | 2.7% | 1.0% | 0 to 1.3 s |
| 1 s, from 24 | 0.6% | 0.2% | 0 to 1.5 s |

The first design had failed because it looked one step ahead. So the far forecast now finds a disturbance
where the jumps find none, and the near one times it where it can. Together they did as well as the
true onset. False onsets rose from 0.4% to 0.6% of fits. Neither helps with a weak second disturbance.

## What went wrong on the way

On noise-free data every flaw of the model is significant, and the IEEE 39-bus ringdown was reported as
a disturbance in progress. The implied disturbance must now be 8% of the largest mode's amplitude.

A sharp fault as large as the ringing went unseen in a test, because a large swing has bends of its
own. The fourth difference, which it has almost none of, is now checked too.

## Not done

Areas near the disturbance know its time exactly, and could tell the rest. But then liars could move every
honest area's span, and the local estimates would no longer be independent of them.
