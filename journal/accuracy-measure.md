# Deciding what counts as answerable

## The problem

An estimator that always refuses breaks no promise, so the headline is the share of *answerable*
modes that it gets right. Whoever defines "answerable" sets the score. The definition has to come
from the simulator's states alone, and two of its terms could be read in more than one way.

## The readings

Answerable (window, mode) pairs on the 44 grids of the quick suite, without attack:

| Reading | 40 areas | 400 areas |
|---|---|---|
| Chosen: ambient level in the band; modal state less its steady part | 654 | 691 |
| Ambient level over all frequencies | 634 | 521 |
| The raw modal state | 740 | 811 |

**An area's ambient level.** Taken over all frequencies, it is mostly local modes at 400 areas, and
a quarter of the pairs drop out. They are the weak ones, so the score would rise. But a low-pass
filter removes most of that noise, so it is no excuse. The level in the band is the stricter reading.

**The modal state.** A tone or a trip holds a modal state away from zero without any ringing. The raw
state then passes the Cramér-Rao test, 13% to 17% more often, in windows whose extra energy says
nothing about damping unless the input is known. That steady part is subtracted in closed form.

A test checks the bound itself: an estimator that is handed the modal state has errors of one
bound, rms. So such an estimator would answer all but a few in a million of the answerable modes, and
every miss is the cost of seeing the state through sensors, one area at a time.

## What the first tables hid

- **Counts overstate certainty.** One grid's windows overlap and fail together, and each attack
  repeats them. On the quick suite, 1,740 of 1,962 looks like ±1.4 points. A bootstrap over grids
  gave 81% to 94%. The tables now print that interval.
- **The honest-only run is the wrong yardstick for a weak attack.** It is the right one for P4, but
  it also lacks the hostile areas' honest data. A weak slow poisoner seemed to shift modes by up to
  0.52 points. Against the same areas behaving, the 95th percentile was 0.05. Both are reported.
- **A warning that is always on scored perfectly.** "Every dangerous mode is told of" was met by an
  estimator that also doubted a well-damped mode in 19% of windows. Groundless warnings are counted.
- **Our grid is not enough.** On TOPS's IEEE 39 system with manual excitation, an estimator that
  misled 4% of the time on our grids published a false mode near 1.07 Hz in 35% of its answers.
  Several local modes sit just above the band there.
- **The second simulator's truth was wrong at first.** Faults of 20% to 100% of the load saturated
  the controllers. IEEE 39's own modal state then rang at 0.66 to 0.74 Hz while its eigenvalue said
  0.755 Hz, and 28% of the estimator's modes there were called misleading. With faults a hundred
  times smaller, and the response magnified, the state follows the eigenvalue. The 1.07 Hz mode above
  was found with the large faults, but the state there rang at 1.02 Hz, so that error was real.

TOPS's IEEE 68 system is left out. It loads only once its zero loads are removed, has a real
eigenvalue at +0.085/s, and ran away in the one fault that was tried.

## Spending the held-out seeds

With the [new fit](disturbance-phases.md), the held-out suite answered 96.1%, but showed three faults that
the tuning grids had not. One quiet window in 5,000 had a growing mode, at −1.8 ± 1.6 points. On
TOPS's Kundur system 6 of 76 modes were false, all over 20% with errors of 1.4 to 5.4 points, which a
wider limit on the error had let in. And a slowly growing mode was withheld as its own earlier tone.

Those were fixed: rough growth needs 3 standard errors, and an error that would be over 0.01 Hz in
frequency withholds a mode. The second cost about 0.3 point of answered share on tuning grids. Having
been read, those seeds were no longer held out, so the reported figures use the next thousand. They
gave 96.9%; the difference is within the luck of the draw.

## The cases and the measures, at release 0.7.0

### Method

A case is one grid with one event, followed for 20 windows. They are solved without attack, under attack, and with the honest areas alone.
The attackers are a tenth of the areas, and mostly those that swing most. The attack `mixed` shares every forgery and lie among them.
The solve runs in one process, so no record is late. `bench delay` and `drill` judge a live cluster's records.

The **core** is the simulator's five families with eleven events. These are a ringdown, two that overlap, a trip, a changing or negative damping, bad sensors or links, and four kinds of tone.
**Every family** adds grids with scattered dampings, fast modes or faint events. It also adds limit cycles, small trips, close pairs, and tones that start or stop. `bench/accuracy/cases.py` defines them all.

### Outside cases

On 9 brakes and trips, simulated with ANDES and TOPS on three grids, 2 of 94 readings were wrong, and 14 of 16 modes were found. Release 0.6.0 has 2 of 104, and 15. Nothing was tuned on these cases, which are not in the repository.

A reading is wrong if no eigenvalue is within 0.03 Hz, and within 1.5 points or its interval. The modes to find are those that a central fit finds. One counts as found if it is published rightly, or has a range under 10 points wide that holds it.
Real recordings have their own page.
