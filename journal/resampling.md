# Resampling without delay

## Problem

Devices send 10 to 120 frames a second, and the estimator wants 30. A filter that stops aliasing needs
samples on both sides of each output, but the window must close at its last frame. Areas at different
rates must also agree on phase, or the mode shape is wrong. And an audit must get the same array from
replayed frames, which rules out filter state carried from one window to the next.

## Options

From `./run bench sampling`. Errors are the worst, in % of a 1 Hz swing, inside the span / in its last
half second. Alias is what remains of a 29.5 Hz tone sampled at 120 a second, which lands on 0.5 Hz.

| Method | 10/s | 50/s | 120/s | Alias, % |
|---|---|---|---|---|
| Linear interpolation | 4.35 / 40.8 | 0.18 / 0.2 | 0.00 / 0.0 | 100 |
| Causal low-pass (4th order, 5 Hz), then interpolation | 4.35 / 40.8 | 50.3 / 50.3 | 51.7 / 51.7 | 0.033 |
| Symmetric polyphase, zeros past the end | 0.06 / 70.0 | 0.11 / 5.8 | 0.10 / 8.3 | 0.001 |
| **Symmetric polyphase, point reflection past the end** | 0.04 / 18.3 | 0.01 / 0.1 | 0.01 / 0.0 | 0.006 |

The causal filter's error is all phase, 30 degrees at 1 Hz. It would leave damping alone and bend the
mode shape. Waiting for the filter's other half would cost 0.13 s, or 0.4 s at 10 frames a second,
against a delay target of 0.25 s.

## Choice

Reflection. Its weak spot is 10 frames a second, where the last two outputs lie after the last frame.
To see whether that matters, 120 seeded ringdowns (0.6 and 1 Hz, 5 and 10%, three sensors with 0.3 mHz
of noise) were fitted twice: with reflection, and with the true next 2 s in its place.

| Rate | Median damping error, reflected | With the true future |
|---|---|---|
| 10 | 0.073 points | 0.075 |
| 25 | 0.037 | 0.037 |
| 60 | 0.031 | 0.031 |

## Wrong guesses

- A first trial showed an error of 5.8 points at 25 frames a second, and the edge got the blame. The
  trial had scored a faint extra local estimate; the real mode was beside it, 0.07 points off.
- At first one missing frame blanked its neighbours at any rate. A file whose rate doubled part-way then
  lost its whole slower part. A gap no wider than one output step is now bridged.
