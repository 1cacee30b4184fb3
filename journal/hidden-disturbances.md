# Disturbances that a ringdown hides

## The problem

On [the first unseen generator](unseen-generator.md), every misleading figure came after a loss that smaller steps of power followed. An area far from such a step sees no jump, so it fitted the three as one ringdown (CO14). More training cases had changed nothing, since all areas were wrong alike.

The fit looked for one hidden disturbance, shaped like a fault. It started after that only if the rest was 2.5 times quieter.

## The measure

Each design was scored by the median of 8 areas' votes, for 1,277 answerable modes in about 270 cases. "Right" is the share within 0.02 Hz and 1 point. The *loss* is the mean distance from the truth, and 2 at most. A change of 0.01 in it is noise. The cases came from `machines` and from the stories `second`, `reclosing`, `stages` and `shedding` of `wide`, and were used for tuning.

## What is worth knowing

First the fit was told the true times. These rows leave out the plain faults and trips, so they have 951 modes.

| The fit is told | Right | Loss |
|---|---|---|
| Nothing | 78.4% | 0.59 |
| Every blow, and each mode may start afresh at each | 73.2% | 0.68 |
| The same, from the last onset that it sees | 75.2% | 0.64 |
| **The last blow, and starts there** | 83.9% | 0.48 |
| The same, with no prior on the first phases | 81.0% | 0.53 |

**The wrong guess** was that the steps should be terms of the fit. Even at their true times they do harm, since each costs two unknowns for every mode. It is better to give up the seconds before the last one.

After a hidden blow the modes were already ringing, so [their phases are not in line](disturbance-phases.md). With the usual spread of 0.04 rad, overlapping faults were 86% right, and with 0.3 rad, which was kept, 89%. The line cannot simply go, because the search for missing modes needs it.

## Each change by itself

| Design | Right | Loss | Time of a fit |
|---|---|---|---|
| As it was | 82.9% | 0.505 | 6.2 ms |
| Up to three hidden blows, each with loose phases | 83.2% | 0.502 | 6.6 |
| And a second fit on less suspicion, taken if 1.6 times quieter | 84.8% | 0.467 | 6.8 |
| **And a step of power is tried, as well as a fault** | 85.8% | 0.453 | 7.5 |
| And any phase is tried too | 85.9% | 0.449 | 8.9 |
| In place of all that, a fit from every 1.3 s, and the first quiet one is taken | 86.5% | 0.441 | 19.2 |
| Told the last blow | 87.6% | 0.416 | |

A second fit on mere suspicion must keep 11 s. That won back 0.7 point on the core grids, where such a suspicion is always false.
With a still lower limit on the suspicion, the stated errors were 6% too small on plain ringdowns, since a fit is taken for seeming quiet.

On the grids of `machines`, overlapping faults went from 82 to 86%, shedding from 78 to 82%, and steps at several places from 87 to 95%.

## What still hides

A row of heavily damped poles can follow a step down to the noise. The search then finds nothing left to explain. The true modes are mostly read well in that case, but the row casts false votes. Two designs went after it:

| Design | Right | Loss |
|---|---|---|
| Neither | 80.5% | 0.544 |
| Start where the row has died away, if that needs fewer poles | 80.4% | 0.557 |
| Search again with only the strong poles in the fit | 80.9% | 0.540 |

These are from 666 of the modes. Neither gained more than chance, and each cost 15% more time. Instead, an area now reports that it found a hidden disturbance. If some areas did, [the error model](../docs/models.md) knows to doubt the others.

The areas next to a step see it clearly, and could tell the rest when to start. Liars could then choose every area's span, so P4 rules that out.
