# One table of withholding rules

These rules have been replaced by [one error model](error-model.md).

It narrows CO14, PC13, ES3 and ES7, and ends ES25, ES65 and SN8 as they were reported. [What stays open](#open-ends) is at the end.

## The problem

Release 0.6.0 answered 91% of the answerable modes, and 0.5.0 had answered 95%. Each bug had added a veto, and nobody knew what each was worth beside the others.
On the core grids, 53 of 66 misses had a certified median that was right. Signs of a fall withheld 38 of them.

## The rig

Every area's report was stored once, with its raw statistics, and the coordinator was played on them in 7 s. The tuning set (seed 700000) had about 130 simulated grids with 20 of 40 areas voting and two spoiled ballots,
240 falls, 50 second disturbances, 12 runs of the `forced` scenario, about 200 trap recordings of 12 areas, and 20 ringdowns from ANDES and TOPS. The family `meshed` was left out. `bench replay` is the part of it that needs nothing from outside.
**All figures here are from that set,** unless they say otherwise. [The manual](../docs/accuracy.md) has those from new seeds.

## What each old gate was worth

Each was taken away alone, from 0.6.0. There were 100 falls and fewer traps then.

| Gate | Core answers that it cost, of 722 | Wrong readings that it prevented, of about 11,000 | Now |
|---|---|---|---|
| Weak signs of a fall | 22 | 4, and 45 stale windows | The doubt |
| Clear signs, held for 6 s | 4 | 6, and 1 stale window | The doubt |
| The failed check | 3 | 7, of which 6 were fading tones | It widens the vote's error |
| Too uncertain in damping or frequency | 1 | 43 | Rough, and imprecise |
| A sideband | 8 | 13 | Rough |
| A stir | 0 | 5 | Rough |
| A blur of two neighbours; a faint and rough swing; a swelling noise | 0 | 0 | Deleted |
| A fading swing that strays | 0 | 9 | Kept |
| A tone beneath | 0 | 7 | Kept |

**A wrong guess.** Ten rules about tones prevented nothing on 250 recordings with tones, and were about to be deleted. Then 63 recordings were added, of a modulated tone on a mode, a tone between two faults, and a tone that stops beside a mode.
Without five of the rules and the unread tones, the wrong readings on the traps rose from 12 to 40. They cover for each other, so taking one away at a time hides their worth. They stay.
The rules for a tone's onset and for a tone that levels off prevented nothing even then. They stay since they cost no answer, and each has a test from a case that was once wrong.

## The doubt of a fall

Every statistic was set to leave as many stale windows from 4 s on as 0.6.0 does, 50 of 1,440.

| Statistic | Sharp, healthy modes withheld | The traps' controls withheld | All healthy modes |
|---|---|---|---|
| 0.6.0's three gates | 3.6% | 15% | 6.4% |
| The odds alone, at eight moments | 4.7% | 19% | 12% |
| The pole's movement × exp(1.5 × the largest score) | 1.7% | 20% | 12% |
| The odds × √damping | 1.4% | 12% | 16% |
| **The odds with their log doubled, × √(movement × damping)** | 2.2% | 16% | 10% |

They all lie on nearly one curve, and only move the cost between loud modes and faint ones. Boosted trees on 28 readings of the tail and on the track's history did little better: at 3% of healthy modes they left 34 stale for 31. The information is not there.
The damping in the stake is capped at 7%. Without the cap, 29% of the windows of `damped` grids had a doubt, and 10 more of its 133 modes were missed.

A doubt of 3.5 is often even odds on a faint mode. That rules out no fall, but is no sign of one. So the mode is withheld with a range down to zero, and only a doubt of 7 warns. That took the windows with a groundless doubt from 12 to 9%.
It also took the warning from 150 of the 1,390 windows after a fall that had one.

## The vote's error

*This change was undone, since it [delayed alarms](bugs/es91-later-alarm-after-a-fall.md).* It had seemed the most useful one. A vote's error took in the pole's movement only once the check failed. It now takes in the movement times the square of the misfit, which has no step and no constant.

| | Wrong readings, without fading tones | Close pairs missed, of 435 | Second disturbances missed, of 595 |
|---|---|---|---|
| Without it | 38 | 32 | 27 |
| With it | 27 | 25 | 19 |

It costs something: ranges after a fall have higher tops. With the other changes, 100 of 1,790 such windows have a top under 5%, for 192.

Widening a *sharp* reading by its distance from a sharper one removed 2 more of 14 wrong readings after bursts. But a mode that has truly fallen reads the same, and it was then withheld. It was taken out.

## Roughness

A greedy logistic fit on 26 features chose the track's least error, then the damping, then the share of the areas that read the peak. Of 16,803 certified readings, 267 were wrong.

| Rule, set to publish about 13,440 | Wrong | Core answers lost | Controls lost |
|---|---|---|---|
| 0.6.0's four gates | 37 | 1.2% | 7.8% |
| The error in hertz ÷ √(readings × share) | 94 | 0.3% | 0.3% |
| The least error alone | 79 | 1.4% | 7.8% |
| **With the damping and the share** | 44 | 1.1% | 5.2% |
| With the gap to a neighbour and the fall from the best reading | 35 | 1.3% | 4.7% |
| Boosted trees | 19 | 2.0% | 9.6% |

With the new vote's error, the three features give fewer wrong readings than the four gates did.

**The first limit was too strict for large grids.** The tuning set had no grid of 400 areas. On 100 of those (seed 5200000), it cost 36 answers and prevented no wrong reading, while on grids of 10 or 12 areas it prevented many. So those seeds were then used in tuning.

| Roughness | Missed at 400 areas: of 1,345; of 158 on `damped` | Wrong: second disturbances; outside grids |
|---|---|---|
| The first limit | 67; 79 | 12; 2 |
| 1.4 times that | 58; 69 | 17; 4 |
| Over the root of up to 30 witnesses | 53; 66 | 11; 5 |
| **Over the root of up to 10 witnesses, and of the damping** | 55; 66 | 11; 4 |

The third row would hardly have acted on a true roster of 400, where every quorum has over 30, and a replay of 40 voters cannot show that. So the fourth was taken. The limit of 0.02 Hz on the error came back with it, for local modes.
The looser limit let faint tails through, so a row withholds a swing under 4 mHz that was never read to 1.5 points. It removed 2 wrong readings, for 3 of the controls' 466 answers.

## Tones

- **Marks need more than 2f areas (ES65).** They needed f + 1, so liars and one hum could take away an emergency, and readings under 3% had to be exempt. A quorum has f + 1 honest areas, so it may withhold anything. Two mechanisms became one.
- **One reading needs its whole margin (SN8).** A tone that began 3 s before a fault was called a mode on its first precise reading, such as 0.2 ± 0.5%. A travelling swing now also counts as slow if it keeps 12% of its size for a window, and not 25%, unless it decays by 20 errors. Without that exception, a clean ringdown of 4% at 0.4 Hz was lost for its travelling phases. On 12 runs of `forced`, the steady tone was published as a mode in 2 windows, and now in none. It costs about 5 core answers, of nearly undamped slow modes.
- **A tone that has just stopped still counts as beside a mode,** for 10 s. A live run published 0.77 Hz in four windows, after a tone at 0.74 Hz had stopped 6 s into a ringdown. Release 0.6.0 does so in two. Now none does, and the 12 runs of `forced` have no wrong reading, for 7 in 0.6.0. It cost 1 answer of 2,400.
- **A level swing at a multiple of a level one is forced (ES3's harmonic).** The earlier attempt ([ES80](bugs/es80-mode-taken-for-a-harmonic.md)) went by one reading. This one asks that all were level.
- **A fading tone (ES3) is no better.** 18 recordings give 64 wrong readings, as before. A looser test of quickening left 62 to 68, and lost up to 45 of 595 answers after second disturbances. A phase that is out of line with the onset marked about half of these tones and few modes, but votes do not carry it.

## Listing (ES7 and LT8)

Five kinds of unlisted candidate became one statistic: the error in hertz, over the root of its readings and its share of the areas. A swing that areas see vouches only for its best attended peak, and for any that warns.
Entries at no mode fell from about 7 in 100 to about 4. Dropping vague warnings too gave under 3 in 100, but hid poorly damped modes that few areas read, which is LT8. The two bugs pull against each other, and warnings won.
A first version went by the root of the frequency. It no longer listed the real trip at 98 stations, whose 0.19 Hz mode is rough in points but not in hertz. So that recording has now been tuned on.

## What each rule is worth

Each was taken away alone. The first two columns are from the tuning set, with 100 falls: 14,416 published readings, of which 94 are wrong, and 65 of those are fading tones.
The last is from `bench replay CACHE core --areas 400 --grids 100 --seed 5200000 --without`, with 1,503 answerable modes. No column is from seeds that were never looked at.

| Rule | Wrong readings prevented | Answers lost: core, of 722; controls, of 466 | At 400 areas: prevented; lost |
|---|---|---|---|
| Rough | 18 | 1; 1 | 0; 9 |
| Faint | 2 | 0; 3 | 0; 0 |
| Over a tone | 13 | 0; 0 | 4; 0 |
| Imprecise | 13 | 1; 14 | 2; 7 |
| Both rows for a fall | 14, and 177 stale windows | 5; 60 | 0; 8 |
| Beside a tone | 5 | 0; 0 | 0; 1 |
| Onset of a tone | 0 | 0; 0 | 0; 0 |
| The three rows for no kind | 1,716 | 5; 0 | 0; 2 |

A row for a swing that has died away changed nothing, as such a swing is also imprecise. It was deleted.

## On new seeds

The table answered 94.3% of the core at 40 areas, 91.7% at 400, 95.9% of close pairs and 95.0% beside a tone. The core at 40 areas and the close pairs were measured before the exception for a clean decay or the row "faint". Those and the tones were also measured before the rule for a tone that has just stopped.
Together these moved one core answer at most on the tuning set. On a live cluster of 20 areas, with stragglers and three failures of the leader's machine, 74 of 74 answerable modes were answered (`bench delay --areas 20 --clients 5 --duration 90 --stragglers --fail-every 30 --seed 57`).

On four traps of 100 areas (seed 5601), the controls answered 493 of 586, as in 0.6.0, and neither had a wrong reading. In one of the 91 dangerous windows of a tone on a mode, the record named nothing, where 0.6.0 did.
That window ended at 82 s on the third grid, 22 s after a blow. The ringdown had died away, so its rough peak was not listed, and the areas did not yet see the tone of 5.5 mHz again. Release 0.6.0 happened to list another rough peak there.
What is left of a ringdown is now listed if it lies over a known tone, has a quorum and may be poorly damped. On that grid, this lists the tone in 18 more windows, changes no published mode, and leaves no dangerous window silent.

A live run seemed to breach P4 by 1.09 points, on a mode with an error of 2.6. Its reference was the honest areas' drafts, and the version was a refit of the whole window. Against the same fits it was 0.18 point away.
So **a rough mode can move by over a point between two versions,** with no liar at all.

## What was measured and not built

The *loss* is the mean distance of 9 areas' median from the truth, in points, and 2 at most. About 0.02 is noise.

| Change to an area's fit | `damped` | Crowded grids | ANDES and TOPS |
|---|---|---|---|
| None | 0.87 | 0.30 | 1.35 |
| A prior on each true frequency, good to 0.01 rad/s | 0.76 | 0.26 | 1.18 |
| The same, with errors of 0.03 rad/s | 0.82 | 0.29 | 1.15 |
| With errors of 0.06 rad/s, which is 0.01 Hz | 0.75 | 0.28 | 1.17 |
| A third channel, for a third more time | 0.81 | 0.26 | 1.35 |
| Other coherences, bars for a pole, and spreads of decay and phase | 0.83 to 0.89 | 0.27 to 0.29 | 1.32 to 1.35 |

- **An area's own ambient modes as its prior** are the one gain that is left, and they need not be precise. On the outside grids, wanted modes with no peak fell from 37 of 98 to between 14 and 21. The prior was Student's, with 3 degrees of freedom, on the nearest pole within 0.35 rad/s. These rows were told every true mode, so they are a bound.
- **Fitting a known tone gains no answerable mode.** On 56 grids with a tone, 99.1% of 212 medians were within a point. With the tone taken out of the simulation, which no fit can beat, 98.6% were, and the loss fell from 0.25 to 0.21. It could only help modes within 0.1 Hz of a tone.
- **Narrower intervals.** On our simulator they could be about 0.7 times as wide and hold 97 times in 100. But the errors' tails are heavy: misleading readings would rise from 44 to 82 of 15,000. On the outside grids the present ones hold only 97 to 99 times in 100.

## Open ends

The designs above were [then built](known-tones-and-modes.md), and [intervals and listing](intervals-and-listing.md#open-ends) has what is open now.
