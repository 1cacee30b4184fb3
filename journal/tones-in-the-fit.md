# Tones as terms of the fit

## The problem

Beside a square wave, the areas' median was right for 84% of the answerable modes, against 95% after a plain fault on the same grids. Each harmonic took a free pole, and the poles traded with their neighbours.
[An earlier trial](known-tones-and-modes.md#a-known-tone) with one tone had gained too little to keep.

## The options

The measure is that of [hidden disturbances](hidden-disturbances.md#the-measure), on about 1,400 modes beside sines and square waves. They were used for tuning.

| Design | Right | Loss | Beside a square wave: right; loss |
|---|---|---|---|
| **Each tone is a pole like any other** | 87.3% | 0.428 | 83.9%; 0.51 |
| Up to three are fixed terms, and get no vote | 89.5% | 0.405 | 88.8%; 0.45 |
| Up to five, on less evidence | 87.0% | 0.439 | 87.2%; 0.46 |
| Three, and only the loudest is set free in the end | 87.4% | 0.422 | 85.9%; 0.48 |
| Three, set free, with the usual passes after that | 87.3% | 0.422 | 84.3%; 0.49 |
| Three, set free for one step | 88.0% | 0.408 | 86.1%; 0.46 |
| The same, but fitted as before if one is not steady | 87.8% | 0.410 | 85.5%; 0.47 |
| The same, sought only where a first guess is level | 87.3% | 0.418 | 84.5%; 0.48 |

The second row is the best, but a tone must have a vote: the coordinator follows it through the ringdown, and it may be a mode with no damping. The sixth row split a growing tone into two poles.

The seventh row took the tail of an earlier ringdown for a tone, and then fitted twice. In the scenario `hostile`, a window's fit made 2,482 arrays in place of 1,423. The last row cured that, and with it went most of the gain.

**None was kept.** What is safe and cheap gains no answers, for 90 lines. The last row is the commit "Seek tones only where a first guess is level, and let a range reach down by its chance".
Beside a sine, the plain fit is already right for 95% of the modes, as it is with no tone.

## Start and stop

A tone that stopped with the fault is outside the span, and gets no vote. The coordinator still remembers it for a while: after such tones, 97% of 197 modes were answered, and 5 were withheld as `near_forced_tone`. One that starts or stops inside the span is a disturbance, and the fit [starts after it](hidden-disturbances.md) where it can.
A tone that starts with the fault, on a mode, is still not told from that mode (ES3).

## What failed

- **Taking the tones out before the search for an onset** gained 0.007. But a poorly damped mode then passed for a tone, and taking it out made an onset where there was none.
- **The wrong guess** was that further passes lose the gain because level poles drag the prior on the usual decay rate down. Leaving them out of that prior made the loss 0.434, for 0.428.
- **A third channel** gained nothing on these or on any other cases, 87.7% for 87.8%, and costs a third more.
