# Forced oscillations in the verdict

## Forced or natural

One window shows only that a root's damping is near zero. A single threshold would let liars flip the
kind, so there is a dead zone, judged on the whole certified range. On tuning grids there were 291
certified peaks of tones, and 52 of answerable, slowly growing modes.

| Forced within | Tones called forced | Growing modes called forced |
|---|---|---|
| ±0.1 point | 136 | 0 |
| ±0.2 | 193 | 0 |
| ±0.3 | 215 | 3 |

±0.25 was chosen at first. Asking 2 standard errors for `natural` let 7 tones through as decaying and 1 as
growing; asking 3 let none through, but withheld 18 of the 52 growing modes. So decay needed 3, and
growth 2.

## The phases

Damping alone was not enough. On 244 tuning grids, 24 more than usual of them unstable, it published
243 slowly growing modes as forced and withheld 242 answerable ones. Three kinds of evidence were weighed.

- **A source whose phasor stands alone** overlaps too much: 0.07 to 0.7 of the amplitude for growing
  modes, and 0.1 to 2.2 for tones. One liar could also fake it.
- **What was there before the blow** would score well only because the benchmark's tones are old and
  its unstable modes new. A real tone can start at any time. Dropped on paper.
- **A standing wave** parts them well. The table is for 2,564 certified peaks of tones and 995 of
  answerable modes, all between −1 and 0.7 point.

| Distance of the phasors from a line | Tones, 3rd percentile | 10th | Modes, 75th | 90th |
|---|---|---|---|---|
| **Over the amplitude, without the worst `f` and a tenth** | 0.057 | 0.081 | 0.044 | 0.059 |
| The same, without `f` and a quarter | 0.031 | 0.052 | 0.034 | 0.051 |
| As an angle, without `f` and a tenth | 0.086 | 0.142 | 0.076 | 0.089 |
| Root mean square, without `f` | 0.039 | 0.060 | 0.032 | 0.045 |

The tones that stand are mostly resonances, which take the mode's own shape. The simulator makes a mode
unstable without changing its shape, whereas one bad exciter would feed it from one place, like a tone.
So real growing modes will stand less well, and then need 3.5 standard errors within a point of zero.

Letting the phases choose the kind in a shared range of damping would answer a little more, but liars
could tip a marginal case either way. The ranges stay apart, and the phases only withhold.

The forced range now runs from −0.15 to 0.35 point. Ending it at −0.2 instead answered 0.1 point less,
and published 1.2% more of the tones. The tones that are not published as forced are nearly all on or
beside a ringing mode, where the areas fit one blurred root. Calling that root forced would put a wrong
damping in the record.

The first version refused every standing tone, even a clean sine at 0.00%. An existing test of `analyze`
caught that. A root within 0.27 point of zero, error included, is now forced whatever its phases; at
0.33, false forced modes rose from 5 to 32.

## A tone on a ringing mode

When a disturbance rings the mode that a tone drives, every area fits one root whose damping slides
towards zero, with a small error. All agree, so the witness rule passes it. This was half or more of
all misleading modes. A companion pole in the local fit cured little. What works is memory: a tone
that many areas saw in the last 50 s withholds a larger, decaying mode beside it. On 132 tuning
grids of 40 areas, remembering the tones described next cut misleading modes from 0.65% to 0.13%.
The amplitude test keeps the ringdown after a tone stops, which is the best view of that mode.

The first version remembered only notices within ±0.25 point of zero. The few seconds before an onset
read a tone as −0.3 to −0.5, and as low as −2 while it builds up a resonance, so it missed some. It
now takes −3 to 0.8. The price is that a mode which was unstable a moment ago is withheld until it
has faded. The beat of two close modes also reads as a tone at first, and cost 1.1% of answerable
modes, so a tone with a certified mode on each side is disregarded.

## The source

| Ranking, 191 windows | Source first | In the first three |
|---|---|---|
| Loudest | 9% | 12% |
| Furthest from its two nearest phasors | 59% | 75% |
| **The same, over the area's own noise** | 76% | 82% |

Loudest was the wrong guess: resonance makes a far region swing more than the source. The source is
also an outlier on every other mode, and was excluded in half of its windows at 400 areas, so the two
likeliest sources are spared.

## A tone that seems to grow

On fresh grids, 2 of 12 with a tone on a mode published an unstable mode, at −0.3% to −1.4%, for up to
20 s. The blow had struck out of phase with the tone, and their sum grew back as the ringdown died.
The memory only withheld decaying modes, because a growing mode is itself remembered as a tone. It now
also keeps each tone's amplitude from before the blow, and withholds what is still growing towards it.
On 96 such grids no tone was then published as natural, and the unstable grids lost nothing to it.
