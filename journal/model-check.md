# Checking that the model holds

## The problem

Honest areas agreed on wrong numbers. A second disturbance in a gap turned 2.6% into 8.7%, a moving
frequency turned 2.4% into 6.3%, and a tone that swelled and faded was published as a mode. No vote
catches that, and a detector for each would miss the next kind.

The fits showed two ways of hiding a misfit. **A second pole** beside the mode mimics nearly anything: a
mode whose frequency fell by 0.05 Hz became one at 5.3% and one at −1.5%, both with small errors. And **the
learnt noise** grows where the misfit is, so every test of the residual is judged against itself.

The figures below are wrong modes published on the traps, with 30 areas, seeds 11 and 12, and a window
every 4 s. The same runs tuned the check.

## What was built, step by step

| Trap | 0.2.0 | Pairs merged | Restarts | Drift, and what came before |
|---|---|---|---|---|
| Frequency ramp | 65 | 1 | 0 | |
| Second disturbance in a gap | 16 | 17 | 0 | |
| Weak second disturbance | 12 | 10 | 7 | |
| Modulated tone | 72 | 49 | 54 | 1 or fewer |
| Starting tone | 16 | 8 | 8 | 4 or fewer |
| Tone on a mode | 11 | 11 | 11 | 2 |

**Merging pairs** that nothing but their poles tells apart did most, and is no test at all: the one
pole that is left has the right mean decay, and an honest error. It first cost 11 of 936 answers. Sparing
pairs that start in line with the onset and decay alike won most of them back. With one sensor that
excuse also fits a pole that has taken up its neighbour's load noise, which read an 11% mode of the
Nordic grid as 7.3 ± 0.4. There a pair now needs overwhelming evidence, and the limit is 1.5 bins: on
27 outside ringdowns, wrong modes went from 45 to between 21 and 26.

**A restart** lets each mode's state jump. In a gap it is always allowed, so nothing has to be detected.
Elsewhere a score test picks the moment, and a false alarm costs only precision. Trying every 0.1 s
caught 8 of 10 weak second disturbances where every 0.5 s caught 1. A template of the first
disturbance again has four unknowns, and timed them to 0.1 s; it took that trap from 10 to 3 on four seeds.

**The lead** is the only evidence that the learnt noise has not already absorbed. A modulated tone is
published in just those windows where it looks like a clean decay, so the noise learnt there is small,
and the 6 s before then disagree. With that noise held, the drift test caught 53 of 54; with the noise
learnt again, 47; within the span alone, 19.

On a fresh seed with 100 areas and the whole coordinator, these traps and the step in damping had 9 wrong
modes of 1,304. Eight traps of other forms, in `bench/traps/model_check.py`, had none of 572.

**The last ringdown's tail** was taken for a tone. A slow mode of 4% fades so little in the seconds before
the next onset that it passed as steady, and loud, well measured modes were withheld. What came before is
now spared if it was dying by more than its error, and at least half as fast as the mode does. On eight
fresh seeds with 20 areas, the loud controls answered 1,937 of 2,068 against 1,924, and a tone on a mode
gave 10 wrong modes either way.

## What failed

- **Learning the noise again under each alternative,** for a likelihood ratio. It was no sharper than the
  plain score test, at three passes each: load noise is smooth too, and a drift explains it well.
- **Comparing the residual with the noise before the onset.** It caught 7 of 17 in gaps, and failed 15 right
  modes of outside grids, whose loud ringdowns are never as clean as their ambient.
- **Judging a suspected disturbance by how far it would move the pole.** The first-order shift was 0.5
  point where the error was 3.
- **The lead test with the span's poles alone** failed 6% of healthy answers, half a minute after a fault,
  because faster modes still rang in the lead. It now takes those from a pencil.
- **Settling the lead's fit** in three steps, with nearer extra poles. Areas' false failures fell by a sixth,
  but the controls gained about one answer of 925. Loud ringdowns still fail 27 to 33 s after a fault.
- **Significance alone** fails every noise-free recording. A flaw under 10⁻⁵ of a mode's energy never counts.
- **A tighter tolerance for drift.** At 0.4 point, a tone that is modulated over 70 s passes as a mode
  near zero. At 0.15 it still did in 6 windows of 8, and over a quarter of healthy old ringdowns failed.

## Not done

A drifting mode is refused, not refitted over its later part. A short late part of a modulated tone
passes every test, so that would have brought the wrong answers back.

The lead test and the fit before the onset were later deleted, for the coordinator's history: [swing-history.md](swing-history.md).

## The check and bad samples, at release 0.7.0

### The check

Two close poles can mimic one mode that does almost anything, so they are merged unless something tells them apart. Then:

| Question | What follows |
|---|---|
| Did anything strike inside the span? | The part after it is fitted alone, or every mode may start afresh there. |
| Does a pole move significantly during the span? | That movement becomes its error. |
| Has a damping fallen to under 3.5% in the last 13 s? | The vote carries a **doubt**: the odds of that, times the points at stake. |

A vote's error comes from the fit's curvature, and grows with the residual power near the mode.

### Bad samples

Detection says which samples count as measured. The fit treats the rest so:

| Fault | What happens |
|---|---|
| A gap up to 0.5 s, or a spike | It is filled from its neighbours. |
| A longer gap in some sensors | Those sensors are left out. |
| A longer gap in all sensors | The fit goes around it, and allows for a disturbance in the two longest. |
| A jump of the angle, or a step of the area's clock | The fit starts after it. |
| A sensor is frozen, over 2 s late, or swings unlike the rest | It is left out. |
| Over 64 sensors | The 64 with the fewest gaps are used. |
