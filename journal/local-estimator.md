# The local estimator

*The band here ends at 1.1 Hz. [python-fit.md](python-fit.md) widens it, and [model-check.md](model-check.md) adds the check that the model holds.*

## Problem

The witness rule ties each published mode to the median of the areas' own estimates, so the answered
share is decided inside one area. Prony's linear predictor of order 20 was the starting point. It loses
1.3 s to its low-pass filter and 6.7 s to its lags, out of a span that may be only 12 s, and it treats
as white a noise that peaks exactly at the modes.

An area has less to go on than its 30 sensors suggest. On six grids, the singular values of its in-band
data were 70 to 1,600 times the sensor noise for the first direction, 7 to 70 for the second and 3 to
16 for the third. A 12 s span holds 32 real numbers a channel below 1.4 Hz, and six modes need 24.

## Choice

A fit on the Fourier bins, where a ringdown is exactly a sum of r / (s − p) for any span. Choosing bins
replaces the filter, each bin can be weighted by its own noise, and an outage is a few more linear
terms. The matrices stay under 70 columns. [The manual](../docs/method.md#an-areas-own-fit) has the model, and
the worth of each part that was kept; `bench local_fit` runs those variants.

## What was tried

These runs used 31 of each grid's 400 areas, 56 grids of the four tuning families, a simplified witness
rule and, unless said, the true onset. Differences under about 1.5 points of answered share are noise.
Compare only within a row, since the estimator changed between rows.

| Question | Options, with answered share | Outcome |
|---|---|---|
| Channels | 2: 94.8%, 3: 93.2%, 4: 92.5% | Two. Further ones hold mostly local modes. |
| Which blends | Most swing over least clutter (generalised eigenvectors): 93.2%; close to plain principal axes: 93.2% | Plain. The clutter filter bought nothing. |
| Pencil order | Chosen from the singular values, at most 14: 86.4%; always 20: 91.9%; the true poles: 93.2% | Too many poles, then pruning. |
| Adding poles where the residual peaks | Without: 93.2%; with: 93.2%, at 1.6 times the cost | Dropped. |
| Shrinking residues by their evidence | Bias −0.13 points, against −0.01 | Dropped: a smaller amplitude reads as less damping. |
| Shrinking the background terms | Without: 92.9%; with: 93.2%, and 2% more areas near the truth | Kept. |
| Prior of like decay rates | Without: 91.6%; with: 93.2%; left in the reported value: 94.2%, but 55 misleading modes against 25 | Kept for neighbours only. |
| Passes | Always 5: 87.2%; always 8: 88.3%; until settled: 87.8% (detected onsets) | Until settled. |
| Real mode shapes, as a prior | Without: 73.7%; with: 74.0% to 76.0% (crowded and damped only) | Dropped; see below. |
| A companion pole beside each poorly damped one | Without: 90.5%; with: 84.1%, and as many misleading (detected onsets) | Dropped; see below. |

## Wrong guesses

**That more channels would be the main gain.** The second is worth about five points and the third
nothing. The largest gain came from a cruder start: a pencil with more poles than modes.

**That real mode shapes would rescue overlapping modes.** The Cramér-Rao bound halves when each mode's
residues share one phase, and falls sixfold for one crowded pair. The fit gained one or two points. The
bound assumes that the number of modes is known, and the likely cause of the rest is a weak neighbour
that goes unnoticed. The prior would also punish sensors with unequal delays.

**That heavily damped modes were lost to a poor start.** Starting from the true poles at the true onset
answered 39%, against 42% for the real thing. Computing an area's own bound settled it: about half of
those modes cannot be measured to one point from one area. Pooling areas would measure them, but the
bound on what liars can do rests on estimates that are made apart. Voting in fixed pairs of areas was
the one idea left. It gained a point, and [tying the modes' phases](disturbance-phases.md) gained more.

**That a tone on a mode could be told from the window.** At 0.18 Hz, what one pole leaves unexplained of
the two is smaller than the mode's own ambient. A forced companion pole inflated the errors of
everything else. The area now reports the tone from before the onset, and the coordinator remembers it.

**That the filtered data would do as regressors** in the problem that ADMM solves, as in
Sanathanan-Koerner iteration. Their noise biased the joint minimum low, and ADMM did worse than the
plain median of the local estimates: of 677 modes, 17 were over a point wrong, against 15. With a ringdown
refitted at the plan's poles as regressors (a Gauss-Newton step), 12 were, and the rms error fell from
0.33 to 0.29 points. That step overshoots a wrong plan by 40%. The area's own fitted ringdown does not,
needs no refit, and is as good: 0.286 against 0.289 points rms over 692 modes.

## Standard errors

The fit's curvature alone was honest for strong modes and badly wrong for weak ones.

| Claimed error, 1/s | Modes | Real error over claimed, sd | Mean |
|---|---|---|---|
| 0.003 to 0.006 | 124 | 1.03 | −0.10 |
| 0.010 to 0.015 | 149 | 1.39 | −0.25 |
| 0.020 to 0.030 | 183 | 1.63 | −0.90 |
| 0.030 to 0.060 | 150 | 2.10 | −1.28 |

In 112 quiet windows that published 29 modes, nearly all with too little damping. Noise that happens to
sustain a mode makes it look both undamped and well measured. The residual power near the mode, against
the mode's energy, does not share that flaw. Mixing it in took the smallest error claimed in a quiet
window from 0.41 points to over 1, and coverage from 92% to 96%, for 2 of 338 answers.

A utility's one-sensor recording then published growing modes with intervals of ±0.2 points. Its 8 s
spans had as many unknowns as data. The fit now keeps six degrees of freedom back, and divides the
residual by the freedom that is really left near each mode.

The noise-free NPCC case published a false 18% mode in four windows. It is two weak modes 0.025 Hz
apart, and with no noise nothing in the residual says so. A floor in proportion to how much louder the
loudest mode is removed it from only two windows, and cost votes elsewhere. Scaling that floor by the
square of the damping removed all four and left the simulated grids as they were (89.2% against 89.1%).
Its constant was chosen with that case in view, so NPCC is no independent test of it.

## The model and the states, at release 0.7.0

### What comes out

| State | Meaning |
|---|---|
| `quiet` | Nothing from 0.1 to 2 Hz is worth a fit. Only detection can make a *record* quiet. |
| `disturbance_in_progress` | Less than 8 s of samples follow the last disturbance. From 5 s on, it comes with early estimates. |
| `too_uncertain` | Something oscillates, but no damping is known to 4.5 points. |
| `ringdown` | Up to 8 estimates. |

### The model

After the onset, each channel's discrete Fourier transform at s = jω is

    Y(s) = Σ [ r_k / (s − p_k) + r_k* / (s − p_k*) ] + c₀ + c₁s + c₂s² + d/s + noise.

The sum is exact for any span. The polynomial takes up what lies above 2.15 Hz, and d/s a drifting frequency.
Load noise drives the modes, so the noise peaks where the signal does. With u as a mode's shape across the channels, its covariance is

    S(ω) = Σ q_k |2s / ((s − p_k)(s − p_k*))|² u_k u_kᴴ + a flat and a rising floor in each channel.

The powers q are learnt between steps. Two priors help to separate neighbouring modes, and the data can overrule both.

- **One disturbance starts every mode,** so the first phases of the modes under 1.1 Hz lie near a line in frequency.
- **A grid's modes decay at like rates.** A mode's own share of this prior is taken out of what is reported, so a poorly damped mode is not drawn toward healthy ones.
