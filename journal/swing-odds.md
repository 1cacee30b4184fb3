# Judging a swing by its odds

Release 0.8.0 took 18.0 s to the right alarm on the scorecard in `../shared/growth/swings`, with 33 false alarms in 384 cases. A trial that gave each swing posterior odds took 12.0 s, with 2.

## The design

The trial had its own bank of filters for every signal, which an area of 1,000 PMUs cannot afford. So the detector still finds each swing, and only that swing's own signal is described. It is resampled to eight values a cycle, so that one fixed matrix serves every frequency.

The network replaces the classifier's tests of standard errors, its memory of loud modes, its test for a settling tone, its rule for voltage swings and its rule for harmonics. The odds travel in the report's field for growth, which no coordinator read, and a flag tells them from what 0.8.0 sends there.

A confirmed alarm rises in one window if more than f witnesses are sure. More witnesses can only hasten an alarm, so the proofs of P6 and P7 stand.
The counts of windows remain where there are no odds to go by: for the areas and records of 0.8.0, and above 5 Hz. They also remain for small swings, which can wait, and for unconfirmed alarms, since one of 1,000 areas is often sure by chance.

The odds also end a breach that [a fault test](check-of-the-first-redesigns-after-0.8.0.md) found. A tone of 2.43 Hz beat with one of 2.17 Hz in the same signals, so its envelope was never one exponential. Release 0.8.0 calls it `oscillating` in all 12 windows of those samples, and the odds warn from the first.
[A patch](swing-odds-rig.patch) brings that test's promises up to date.

## The training

The first network was fitted to three areas in each of 4,840 cases. Two mistakes in its labels showed in single cases.

- No tone lasted over 100 s, so a long, steady past looked like a loud, healthy mode. Its odds sank to even. Some cases now have lasting swings.
- A tone was labelled healthy from the moment that it stopped, which no samples can show. That held a steady tone's log odds near 3. Leaving out the next three examples lifted them to between 5 and 9.

It called slow tones growing as they settled (JE41). We guessed that it needed more such cases, and added them. But the larger gain came from a trial with half the data, which was far worse: the network was short of cases, since a case's areas all teach much the same.
A case takes 0.03 s to make, and 0.17 s to watch in one area. So the same time now buys 15,840 cases of one area each. These are on cases of another seed, for each 100,000 windows with a swing.

| Training | Members | Healthy, with log odds over 4.5 | Steady tones with log odds of growth over 3 | Growing swings with those odds |
|---|---|---|---|---|
| 2,160 cases of three areas | 1 | 37 | 60 | 51% |
| 4,840 of three | 2 | 2 | 23 to 44 | 46 to 49% |
| **15,840 of one** | 2 | 1 | 9 | 45% |
| The same, with more noise on its inputs | 2 | 0.5 | 8 | 44% |

The rows were not scored on the very same cases, and the second's shared their grids with its training. At 4.5 Hz, a damping of -0.3% doubles a swing in 8 s. So a swing is now labelled steady only if it also changes by under 3% a second.

The thresholds were chosen on 105 cases of the scorecard's seed 200, without the ambient series. A second fit, with that last label, took 0.35 s longer at 4 and 3, which shows how much is chance.

| Log odds: sure; growing | Seconds | False alarms |
|---|---|---|
| 4.5; 3 | 11.2 | 0 |
| 4; 3 | 10.7 | 0 |
| **4; 2.5** | 10.4 | 0 |
| 3.5; 2.5 | 10.2 | 1 |

## Faint modes near 3% (SO1)

In the trap `between_2_and_3`, a regional mode of 2 to 3% rings at under 10 mHz in a few of 100 areas. That is too few to list it as withheld, so only a notice can warn. With the first weights, 23 of 48 dangerous windows had no warning, where 0.8.0 had 5.

There were two causes. The odds were those of under 3% against 4% and more, and no samples can make sure that a faint mode has 2.9% and not 4%. And the network reads one signal's envelope, while the area's fit has every sensor, knows the onset, and models the other modes.
In the bug's own case, the fit read 1 to 2% with errors of 0.4 to 0.9 points, while the log odds stayed near 0.

These are the eight loudest areas' own reports, on seeds 7 to 12 of that trap. The same 18 grids, and 18 of the ringdown controls, gave 2,916 windows in which to count false warnings. They also chose the settings.

| Design | Of 163 dangerous windows, those with no warning | False warnings |
|---|---|---|
| The first weights | 153 | 0 |
| Teach it faint ringdowns, with a class for 4 to 5%, and be sure only against 5% and more | 118 | 0 |
| The same, sure from log odds of 3 | 84 | 0 |
| The first weights, or the area's fit | 53 | 1 |
| The new weights, or the fit | 46 | 1 |
| **The new weights, or the fit unless the odds rule it out** | 47 | 0 |

We had guessed that teaching would do, and it gave only a third of the gain. It still earns its place: with the first weights, the same veto left 88 windows with no warning. In 9 of the 163 no area sees the swing at all, and a withheld mode warns in many of the rest.
With the whole monitor, the trap's 23 windows fell to 11, so [the bug](bugs/so1-faint-poor-mode-is-only-oscillating.md) stays open.
The fit is not an input of the network, because each of its training windows would then need a fit, and each change to the fit would need new weights.

## The second weights

They came from one run of `bench learn --only swings` on an empty folder, in 43 core-minutes. It has 17,820 cases, with the faint ringdowns and twice the share of switching loads. A first run stopped at a calm grid in two decimals, where no area moved at all, so none could be chosen.
The settings were then chosen on the 384 cases of seed 7001, whose stored sightings were judged again, and with the existing tests in view.

**Growth.** The times are the medians for 20 tones that keep rising. Release 0.8.0 calls 21 of 40 settling tones growing.

| Log odds of growth | Seconds until `growing` | Of 40 settling tones, those called growing | Scorecard: seconds; false alarms; wrong kinds |
|---|---|---|---|
| 2.5, as before | 22 | 1 | 11.2; 5; 3 |
| 2 | 20 | 1 | 11.0; 5; 3 |
| 1.5 | 19 | 2 | 10.6; 6; 5 |
| 1 | 15 | 3 | 10.5; 6; 6 |

We chose 1.75. The 16 s of release 0.8.0 can be had at 1, but each further wrong kind is an emergency about a harmless tone. A tone that a mode of 5% at 0.25 Hz takes up settles with a time constant of 13 s, so until then its samples are those of one that rises.

**How long a warning stands.** At even odds, the last trace of a stopped tone warned for 14 s between two ringing modes. At log odds of 1, a steady swing of 0.035 Hz lost its warning for 24 s. No one threshold served both, because 24 s is under one cycle of the slow swing. So a warning now needs log odds of 1, and lasts for one cycle after them.

**Wrong kinds.** Five of six came from the fit. It read a stopping or beating tone as a range such as -1 to 4.8%, which renamed a `sustained` alarm as a low damping. Such a range no longer does. The rest are fits that read growth across a tone's start.

**Several alarms.** Two designs were tried on the 17 or 18 doubled swings of seed 7001.

| Design | Doubled swings, in the cases that had any |
|---|---|
| Neither | 19 |
| **A young alarm moves to its swing, and a young load takes over a harmonic within 6%** | 17 |
| The same, and a confirmed alarm stands for a claim of any size | 9 |

The last is only a bound, and must not ship. Liars could then confirm a faint echo of a large swing, and so hide it under an alarm that an operator has acknowledged. To be safe, an alarm would have to store which area it named, and at what size, when it was acknowledged. That changes a promise of the manual, and would still leave 9 for a goal of 5.
Those nine are mostly harmonics that were large or came long before their load, and tones that wander by 0.1 Hz ([JE21](bugs/je21-wandering-swing-has-many-alarms.md)).

**Above 5 Hz,** nothing further was tried. The scorecard's 16 converters take 5 s, so even an instant alarm would gain only 0.3 s of its mean, and [the network lost there](#above-5-hz).

## Sizes

A swing's size is measured over three cycles, so it takes in a ringdown (JE24) or a close tone (JE32). Three designs were tried for the part that is the danger's own.

| Design | What it did |
|---|---|
| One share from the network, and the last steady size while that share is low | It passed JE24's test. But beside another tone the size could only fall, to 3 mHz for a true 8. |
| One share, used as it is | It mended that, and JE32. A tone of 9 mHz under a ringdown read 35, halfway between a tone and a poorly damped ringdown. |
| **One share for each kind of danger** | That tone reads at most 18 mHz. The memory of sizes is gone. |

Two further errors were in the alarms. An alarm took its size from the few areas that gave its kind, and not from the loudest that warned. And an alarm of low damping took the fit's size, from whichever areas had voted: 1.3 mHz for a true 7.7. Both now take the size of the largest confirmed notice.
On the tuning cases, the 90th percentile of the error went from 41% to 29% without the memory, to 19% with those two, and to between 5 and 13% with the new networks.

New cases then showed first alarms of 0.4 mHz for a true 32, since the first areas to be sure are often faint ones. A new alarm now takes the size of the louder areas that still call the swing `oscillating`.
At first it always did, and a ringdown then put one alarm's size over its event's peak. So it does only where that size is over 1.5 times as large. It can still overstate a tone that begins under a large ringdown.

A fit whose span holds a tone's start reads growth, and one that holds its end reads a low damping. Such a withheld range no longer renames an alarm that the odds have raised as high.

## Above 5 Hz

At 30 frames a second, a swing of 12 Hz has under three samples a cycle, so its own cycles cannot be described. [A trial](trials/fast-swing-odds.patch) moved it down to a frequency that the first network knew. These are 160 faint fast swings, steady, growing, noisy, wandering and beating. Some are too small to warn of.

| Design | Never a warning | Median seconds to one |
|---|---|---|
| **The rule that it has lasted for 3 s** | 30 | 4.5 |
| The network, at 2 Hz | 62 | 4.7 |
| The network, at 4 Hz | 45 | 3.6 |

At 4 Hz it also warned of a swing that was dying away. No healthy mode lies above 5 Hz, so lasting is all that there is to test, and a noisy swing there is a danger although it looks just like a loud, healthy mode. The rule already takes 3.6 s to the right alarm on the scorecard's converters. So it stays, and the network stops at 5 Hz.

## Measured for release 0.9.0

These are the 384 cases of the scorecard's seed 1, with the ambient series. No weight or threshold was tuned on them. The other columns are the scorecard's published figures for the same cases, and were not run again. The seed is not wholly new, since 0.8.0's faults on it showed what to work on.
The records were made once, and judged by the last alarm rules. Four cases were made again with the last estimator, and gave the same bytes.

| | 0.9.0 | Goal | 0.8.0 | Periodogram | RMS energy |
|---|---|---|---|---|---|
| Seconds to the right alarm | **11.5**, with a standard error of 0.65 | 11 | 18.0 | 27.2 | 41.4 |
| False alarms; the emergencies among them | **6**; 3 | 3 | 33; 21 | 30; 22 | 58; 43 |
| Swings with several alarms | **8** | 5 | 27 | 6 | 27 |
| Of the wrong kind | **9** | 5 | 49 | | |
| Missed, of 252 | 3 | 7 | 7 | 24 | 85 |
| Cleared early | 1 | 2 | 2 | 33 | 3 |
| Sizes within 15% | 90.0% of 249 | 90% | | | |

The figures in bold miss their goals. Three seeds now give 3, 5 or 6, and 6 false alarms, so the 3 of seed 9001 was luck. [Two designs were tried](one-right-alarm.md#a-swing-that-stands-out-in-one-area) on the doubled swings, and two on the wrong kinds.

- **False alarms.** Two are withheld dampings under 0.17 Hz beside a load that switches at random (JE20), and one is a loud, healthy mode (JE6). The three emergencies call a real tone of about 10 mHz `growing`.
- **Wrong kinds.** Five call a tone `growing`. Four call a tone under 0.27 Hz a low damping that is not certified, where a fit warned and the odds did not.
- **Misses.** Each is a tone 0.07 Hz from another, under 0.35 Hz. Two lie beside a tone of six to ten times their size.
- **Alarms that stay.** Two stopped tones keep theirs ([GT1](bugs/gt1-stopped-tone-stays-as-low-damping.md)).

| Other trials | Result |
|---|---|
| The ISO New England event and the 14 forced cases | All have a confirmed alarm. The source is right for the event and 13 cases, and one names nobody. None of the nine unforced cases has an alarm. |
| `bench sources --seeds 300 330` | Of 180 forced windows, 153 name the right area with `lines`, 112 without, and 150 with a lying neighbour. None names a wrong one. |
| `bench outside_sources` | 97 of 112 windows are right, and none is wrong. |
| `bench mains`, on 16.5 hours of eight grids | No alarm about a swing. Three recordings with about 140 mHz rms of noise raise `unseen` and `blind`, as they do with 0.8.0. |
| `bench adversary` at 40 areas | No violation in 5,760 windows (`--seed 9100 --stories 24 --trials 8`), or in 4,320 with `--edges --seed 9200 --stories 12 --trials 8` |
| Seventeen traps with a danger in their windows, on seed 11 | None of 1,992 dangerous windows is `quiet`. Three are silent, and 30 have no warning. Of 1,964 published modes, 4 are wrong. `between_2_and_3` has no `quiet` on seeds 7 and 8. The controls and the ambient traps were not run. |
| `ultra_slow`, in six areas of six grids (seeds 7 and 12) | Of 503 dangerous windows, 52 have no warning, where 0.8.0 has 219. All come before the first warning, in a swing's first two cycles or so. In 10 more, neither release has seen it yet. |

## Measured with the second weights

These are 384 cases of seed 9001, with the ambient series. Nothing was tuned on them. The fit had changed too since the first weights were scored.

| | Second weights | First, on seed 7001 | Goal |
|---|---|---|---|
| Seconds to the right alarm | **11.2**, with a standard error of 0.6 | 10.9 | 11 |
| False alarms; the emergencies among them | 3; 1 | 6; 1 | 3 |
| Swings with several alarms | **17** | 17 | 5 |
| Of the wrong kind | **6** | 6 | 5 |
| Missed; cleared early | 1; 1 | 2; 3 | 7; 2 |
| Sizes within 15% | 90% | 92% | 90% |

The counts are small, and seed 7001 has 5 or 6 false alarms with these weights, so the fall to 3 may be chance. The wrong kinds were not traced, and the lower bar for growth may have added some.

| Other trials | Result |
|---|---|
| The unseen generator, seed 1 | 10.1 s, none missed, 3 with several alarms, and 5 false alarms. Release 0.8.0 has 17.7 s and 4 false alarms, so that goal is still missed by one. |
| The ISO New England event and the 14 forced cases | All have a confirmed alarm. None of the nine unforced cases has any. |
| `bench adversary` at 40 areas | No violation in 960 windows, or in 2,160 with `--edges` |
| `bench mains` | It was stopped during the fourth or a later grid. Until then it raised only the `unseen` and `blind` alerts that it had before. |
| Fifteen more traps on seed 7, with the first weights | None of 1,658 dangerous windows is `quiet`. In `ultra_slow`, 5 of 272 are silent and 35 have no warning. Eight in three other traps have none, and `alias_10hz` has 6 nuisances. Release 0.8.0 was not run beside them. |

No cluster that is half 0.8.0 was run for these trials.

## Measured with the first weights

These are 384 cases of the scorecard's seed 7001, with the ambient series. Nothing was tuned on them, apart from that last rule for sizes, which came from the first 142. With it, the same records were judged again, and only the sizes changed.
The other columns are the scorecard's published figures, on its seed 1. They were not run again.

| | Odds | Goal | 0.8.0 | Periodogram | RMS energy |
|---|---|---|---|---|---|
| Seconds to the right alarm | 10.9, with a standard error of 0.6 | 11 | 18.0 | 27.2 | 41.4 |
| False alarms; the emergencies among them | **6**; 1 | 3 | 33; 21 | 30; 22 | 58; 43 |
| Swings with several alarms | **17** | 5 | 27 | 6 | 27 |
| Of the wrong kind | **6** | 5 | 49 | | |
| Missed | 2 | 7 | 7 | 24 | 85 |
| Cleared early | **3** | 2 | 2 | 33 | 3 |
| Sizes within 15% | 88% without that rule, and 92% with it | 90% | | | |

The figures in bold miss their goals.

- **False alarms.** Three are slow warnings beside a load that switches at random (JE20), two are withheld dampings from the fit, and one is an emergency of poor damping. A second design, sure only from log odds of 5, leaves 4 but takes 12.2 s, and clears 5 early. So this network has no threshold that meets both goals.
- **Several alarms.** About half are a confirmed alarm with an unconfirmed one beside it, from an area whose own swing is over four times the confirmed size. That is mostly a tone above 1 Hz, in its source's area. P6 demands that alarm, or liars could hide a large swing behind a faint echo of it. The rest are harmonics that were only roughly placed as they rose, and tones that wandered out of their alarm's reach. Folding harmonics by ending their alarms was [tried and lost](bugs/uw20-square-wave-has-three-alarms.md).
- **Cleared early.** All three cases have two swings at once. In a like tuning case, the areas lost sight of a tone of 12 mHz once a swing 0.07 Hz away passed 50 mHz. The odds cannot judge what the detector does not find.

[The unseen generator](../docs/models.md#the-odds-of-a-swing) was scored for totals only, on two seeds. The odds are 43 to 48% faster than 0.8.0, and miss nothing. They have 6 false alarms in 168 cases, where 0.8.0 has 4. That misses the goal, though it is too few to tell from chance. The first network also had 6 on seed 1, so three times the cases did not move it.

| Other trials | Result |
|---|---|
| The ISO New England event and the 14 forced cases of `../shared/field` | All 15 have a confirmed alarm, and the event's emergency comes at 74 s. In 13 of the 14 it names the right source, and in one nobody. |
| The nine unforced cases there | One raises a `sustained` alert, for a mode of 4.5% that rings beside another at nearly its frequency. |
| `bench mains`, on 16.5 hours of eight grids | No alarm about a swing. Three recordings raise `unseen` and `blind`. The one that was examined has 120 mHz of noise, and 0.8.0 raises the same on it. |
| `bench adversary` at 40 areas, with sure odds from liars and some honest areas | No violation in 2,880 windows, or in 5,400 with `--edges` |
| Three of the 28 traps, on seed 7 | None of 327 dangerous windows is `quiet` or silent. |

The weights came from the recipe's own functions, on an empty folder, in about 55 core-minutes. The command `bench learn` itself was not run from end to end. No fault test has run at 400 areas with the odds.

## What got worse

- A tone that starts and keeps rising is called growing within 22 s, where it was within 16 s. In return, one that settles beside a slow mode is called growing in 1 of 40 runs, where 0.8.0 has 21.
- A tone that is turned up from 12 to 42 mHz warns at over 35 mHz after 16 s, where it took 10 s. It must first show that it is no ringdown. It is over 20 mHz after 8 s.
- An area makes about 300 more arrays in a window with several swings, which is a tenth more.
- A swing of 4.5 Hz with a damping of 0.5% may be called sustained.
- A steady swing of 0.035 Hz on a wandering grid can lose its warning for a few windows.
