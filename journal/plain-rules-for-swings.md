# Two plain rules beside the odds

[The network](swing-odds.md) failed on what it was never shown, in both directions. It was sure of healthy swings that a disturbance kept level ([NE1 and NE5](bugs/ne1-close-modes-raise-emergency.md)). It was not sure of large swings that come and go ([NE2](bugs/ne2-loud-poor-mode-has-no-alarm.md)) or that stray ([NE6](bugs/ne6-wandering-swing-is-cleared.md)).

The designs below were tried on stored runs. Each area's sightings and fits were kept, and the kinds, notices and alarms were worked out again. With the code unchanged, that gave the scorecard's own figures. The tuning cases were 192 of the scorecard's seed 200, and 100 healthy grids with close modes or three trips.

## A swing that a disturbance can explain

The network was sure 2 to 5.5 cycles after the fault. For so long, one area's envelope is that of a forced oscillation which a mode takes up. So any rule that waits also delays true alarms, and the goal was a cost of 1.5 s at most.

A swing's age counts from its first sighting, which is about 1.5 cycles after its start.

| After a disturbance, `sustained` waits | Of 100 healthy grids: emergencies; confirmed alarms | Seconds to the right alarm | Wrong kinds |
|---|---|---|---|
| Not at all | 39; 44 | 10.7 | 1 |
| For an age of 2 cycles | 9; 13 | | |
| For 3 cycles | 1; 2 | 12.6 | 6 |
| For 4 cycles | 0; 0 | 13.2 | 8 |
| For 4 cycles under 0.5 Hz, or until the fit is within 1.5 points of no damping | 1; 1 | 11.8 | 3 |
| The same, within 2 points | 1; 2 | 11.6 | 2 |
| The same, at any frequency | 0; 1 | 12.2 | 2 |
| **The same, under 0.7 Hz** | 0; 1 | 11.8 | 2 |

A tone's start looks like a disturbance too, so a plain wait delays most tones. It also lets the fit's `withheld` alarm come first, which is the wrong kind. The area's own fit wins back two fifths of the delay, since it checks that one free decay explains all its samples. A limit of 3 points let in two more confirmed alarms.

The wait also ends after 16 s. At first it did not, and a tone of 0.087 Hz on the unseen generator then alarmed 42 s later than before, which was a miss. Limits of 16, 20 and 24 s gave the same counts on 80 of the healthy grids. That one failure has now been studied, so that generator is no longer wholly unseen.

We had guessed that it would do to take the odds off such a warning, so that its alarm must count five windows. But the false warnings lasted for seven or eight, so the area must not begin one. The wait is in the area and not in the alarms, so that liars cannot cause it, and the proofs stand. The swing is still listed as `oscillating`.

## A swing that is large on average

The rule of 30 s and 12 cycles stays. `detection/lasting.py` adds two forms of it, for the largest swing within a factor of 1.5 in frequency.

- It was large in that many windows, with two to spare for dips.
- Its mean size over 90 s and 60 cycles is large. No window counts for more than 2.5 times the large size, so one huge ringdown cannot fill the mean.

The span is that long because a healthy mode of 12 mHz rms is often large for a while. By calculation, its mean over one minute at 0.25 Hz would pass the limit about 2% of the time. With 60 cycles, none of 600 runs of five minutes at 6 or 12 mHz rms warned. Shorter spans were not run.

Two mistakes showed on the way.

- The mean rule alone left 2 of 12 cases of NE2 without an alarm, because the areas had learnt the mode as their ambient level. That level now has a limit.
- An existing test showed that a healthy ringdown, 30 s after a large swing had ended, was called `sustained`, since the mean was still large. The swing must now have had half the large size for two thirds of the last 30 s and 12 cycles.

## New weights

[A patch](trials/swing-families.patch) adds five families to the training: close slow modes, crowded ringdowns, cascades, loud poor modes and straying tones. It also makes the loud healthy modes louder and more common. It has 26,400 cases. The second fit used the same cases, but only a quarter to a half of the new families' rows, and 14,000 steps.

| Weights | Wait | Healthy emergencies, of 100 | Seconds | False alarms; misses; wrong kinds |
|---|---|---|---|---|
| **The old** | As chosen | 0 | 11.8 | 0; 1; 2 |
| The first new fit | None | 0 | 12.4 | 2; 2; 4 |
| The same, with 1 added to the log odds | None | 2 | 11.1 | 3; 1; 4 |
| The same | 2 cycles | 0 | 11.8 | 3; 1; 6 |
| The second new fit | As chosen | 0 of 60 | 12.5 | 1; 1; 4 |

The new weights end NE1 and NE5 by themselves, so the missing families were the cause. But they learn to wait, just as the rule does, and they have no fit to end the wait. They also alarm at each frequency that a straying swing visits: 76 and 64 alarms on 12 such swings, against 44. They warn of no more faint modes (SO1): 70 and 71 of 100, against 71.

So they are not better on both sides, and were not shipped. The counts of false alarms are small, and each fit was made once. The next try should give the network the area's fit as an input, and leave the straying tones out.

The shipped weights were fitted before the ambient level had its limit. So `bench learn` will now see some more windows of the loudest modes, and give slightly different weights.

## Measured

Nothing was tuned on these seeds, though the cases that changed were read. The cases of NE1, NE2, NE5 and NE6 have random frequencies, sizes and dampings. The healthy grids have five modes of 6 to 12%, with a fault, two faults, a cascade or a ramp, and three in ten have a nonlinear term. The same model wrote those generators and the rules, but not the scorecard.

The second column was run whole before the last condition on the mean and the limit of 16 s were added. Its stored sightings were then judged again with those, and with [VA2's fifth window](bugs/va2-healthy-ringdown-is-taken-for-fall.md#the-third-attempt). Before those changes, the healthy grids had three confirmed `withheld` alerts, and the scorecard had six false alarms.

| | Before | With both rules |
|---|---|---|
| Close modes, of 20: emergencies; confirmed alarms | 5; 8 | 0; 1 |
| Three trips, of 20: the same | 9; 9 | 0; 0 |
| Loud poor modes with no alarm for a third of their time, of 20 | 9 | 0 |
| Straying swings with no alarm for 10 s, of 20 | 12 | 0 |
| 300 healthy grids: emergencies; confirmed alarms; any alarm | 1; 5; 13 | 0; 0; 4 |
| 40 loud healthy modes: any alarm | 0 | 0 |
| The scorecard, 384 cases of seed 4242: seconds to the right alarm | 12.2 | **13.3** |
| Missed; false alarms | 5; 4 | 5; 4 |
| Swings with several alarms; of the wrong kind | 12; 5 | **14; 6** |
| Cleared early; stuck | 2; 1 | **3; 2** |
| The 90th percentile of the error in size | 9% | **18%** |

The figures in bold got worse. The alarm that is newly stuck is that of a tone which stopped beside a healthy mode of 40 mHz.
The loud poor modes now get 42 alarms on 20 grids, where they got 28, and the straying swings 54, where they got 52.

| Other trials | Result |
|---|---|
| `bench unseen swings --seed 1` | 11.5 s, none missed, 1 with several alarms and 5 false alarms. The earlier record, which was not run again, has 10.1 s, none, 3 and 5. |
| The same with seed 4242, before the limit of 16 s | 11.9 s and one miss, against 9.7 s and none. Each has one false alarm. |
| The ISO New England event | Its emergency comes at 74 s, as before, which is 10 s before its peak. |
| `bench adversary` at 40 areas | No violation in 1,440 windows (`--seed 9400 --stories 6 --trials 8`), or in 1,080 with `--edges --seed 9500 --stories 3` |

The traps, `bench mains` and a live cluster were not run.
