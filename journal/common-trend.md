# The common frequency bends and wanders

## The problem

A fit has one slow pole and a ramp for the whole grid's frequency. When load is shed, that frequency bends, and the fit builds the bend from a row of poles, such as 0.14, 0.23 and 0.32 Hz. All areas share the bend, so they certified those poles (GO1).

## The options

Each was scored on single areas' fits. "Right" is the share of answerable modes within 0.02 Hz and 1 point. "False" counts the votes at no mode with an error under 2 points, in 540 windows with load shedding.

| Design | Right on the core | Right with shedding | False | Commit |
|---|---|---|---|---|
| As it was | 84.8% | 62.3% | 149 | |
| The bend as further terms of a second fit | 84.7% | | | "Try a bend of the common frequency as terms of the fit" |
| Drop each pole whose amplitude a bend takes over | 83.4% | | | "Try dropping the poles that a bend explains" |
| A second fit with a bend and a flexible trend | 84.5% | 65.0% | 85 to 104 | "Try a second fit with a bend and a flexible trend" |
| Drop each pole under the bend's spectrum | 83.3% | 51.0% | 21 | |
| **The same, unless it explains what the bend leaves** | 84.1 to 84.7% | 61 to 62% | 43 to 69 | |

The last row gives the settings on either side of the one that was kept. The first two designs still left false poles in two of GO1's three cases.

**The wrong guess** was that a fit which is offered the bend would take it. A row of poles fits any smooth curve down to the noise, so the second fit often built a new row beside the bend, and it cost up to two thirds more. The row does no harm to the true modes, and so it is enough to recognise it. The peak of such a pole was seldom above the bend's own spectrum.

## Wander

A noise floor that rises as the fourth power toward low frequencies gained 0.5 point on the core and on the modal generator. A parabola in the background, a third channel, and looser priors each gained no more, and the channel costs half as much again. The pooled fit keeps its old floors, since with the new one it lost a mode of the WSCC brake.

GO3's wander was not taken for an onset, as had been supposed. It stirred the detector's slow view. That view now counts as stirred by frequency only if it is loudest above 0.04 Hz, or passes 45 mHz. A slower, smaller swing is still reported once it has shown its cycles.

In an area's first minute, wander gives the very readings of a 5 mHz swing at 0.05 Hz, which must not be called `quiet`. So a stir with no onset is now `too_uncertain`, and never a disturbance.

## Cost

In `bench cost hostile --areas 12 --seconds 76`, on a busy machine, the fit took 7.33 and 7.82 ms a window in two runs, where 0.8.0 took 5.95 and 5.49.
It makes 1,383 arrays a window in place of 1,053. Of those, 142 come with the floor for wander, 73 with the search for a tone before the onset, and 36 with the bend. Most of the rest hold a vote's size to the samples.
