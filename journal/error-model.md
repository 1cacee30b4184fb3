# One error model in place of fifteen vetoes

## The problem

Release 0.8.0 withheld a reading if any of [fifteen rules](withholding-rules.md) objected. Each fitted one pattern, and together they cost far more answers than they prevented wrong ones. On a modal generator with wide ranges, 23 of the 44 points that it lost were readings that were right, and withheld as `too_uncertain`. The areas' fit missed only 13.

## The design

A network reads 53 signs of a reading, and gives its interval and two chances: [the manual](../docs/models.md) has the rule. It starts from a trial with 35 signs, which had found that an additive table is no better than the rules, since the signs matter in combination.
The runtime does its sums in whole numbers. Floats would have been simpler, but a sum's order differs between processors, and a reading at the limit could then be published on one and not on another.

These rows replay the same reports under attack, without the rounds. The model's are cross-validated, on 1,828 cases, with a limit of 5%.

| | Core: answered; misleading | `events` | `wide` | ANDES and TOPS: misleading; intervals hold | Stale on `events` and `wide`: first 4 s; later |
|---|---|---|---|---|---|
| The rules of 0.8.0 | 89.2%; 2 of 5,238 | 73.3%; 7 of 5,002 | 55.5%; 180 of 10,287 | 7 of 573; 90% | 52; 23 |
| The model | 93.4%; 22 of 6,661 | 85.2%; 29 of 6,547 | 68.6%; 54 of 12,916 | 1 of 842; 87% | 70; 60 |

## Each choice by itself

| Choice | Effect | Kept |
|---|---|---|
| A known tone's bias is calculated, and added to the model's error | 20 of the core's 22 misleading readings were two ringdowns over a small tone, which the model had too few cases of. With it, 3 of about 8,500 remain. | Yes |
| A figure over 5% counts its chance of being too safe three times | Stale figures fall from 70; 60 to about 50; 40, for 0.7 point on the core | Yes |
| A generator of tidy test signals | Without it, clean signals lay outside the trained range, and 116 quick tests failed in place of 53 | Yes |
| Most witnesses are sure of a fall, and the model has no say | It loses 3 answers of 27,336, and the alert for a fall (JE3) does not rest on the weights | Yes |
| The model also judges swings of no kind | 0.3 point on the core and 3 on `wide`, but misleading rises from 0.34 to 0.40%, and fading tones pass | No |
| The same, only for a rung swing that surely decays | 0.2 and 1.8 points, and travelling tones that fade pass | No |
| The old rule for 16 s after a failed check | It costs 0.7 point on the core and 8 on `wide`, and misleading goes only from 0.34 to 0.32% | No |
| The same, only for figures under 5% | 0.7 and 5.5 points, for the same gain | No |
| More noise on the inputs, or three times the weight decay | No gain | No |
| Exponentially fading tones among the training cases | They give the very samples of a mode, and teach the model to doubt every slow decay | No |

On all 3,135 cases, the limit trades as follows. It is 7%.

| Limit | Core answered | `wide` answered | Misleading in all | Stale: first 4 s; later |
|---|---|---|---|---|
| 4% | 90.4% | 62.5% | 0.27% | 82; 51 |
| 6% | 92.9% | 67.2% | 0.34% | 102; 71 |
| 9% | 94.2% | 70.1% | 0.42% | 124; 106 |
| None | 95.5% | 74.7% | 3.09% | 251; 575 |

## What got worse at first

- **Stale figures.** Late after a fall there are about twice as many as in 0.8.0. Most are of a mode that had died to under 0.1 mHz, where the model gives a fall 1 chance in 100. 0.8.0 withheld all such readings, the right ones too. `describes_until` dates them before the fall.
- **Bursts.** A reading that a plant's burst has dragged down is published again once the areas' check passes (CO14).
- **An emergency came 4 to 8 s later** in one test, since alarms go by the top of a published interval, which the model keeps wide after a failed check. Such a figure is now withheld, and alarms get the votes' own top. That came after the runs below.

## The generator that it never saw

It was run four times, three of them with each family's score. Its source was not read, but its failures have been studied. **So it should join the training, and the next test needs a new one.**

| Run | Answered | Misleading |
|---|---|---|
| 1,970 cases, twice | 90.9% | 19 of 1,528, all after load shedding |
| With 1,165 more, among them shedding that rings the modes | 91.2% | 18 of 1,544 |
| With the search for a tone before the onset limited, as below | 92.1% | 18 of 1,541 |

The last run also withheld slow swings that were alike in all areas while the common frequency moved. That changed none of the 18, so they are not GO1's row of false poles, and the rule was dropped. The generator's author then found that they are windows with later, smaller steps of power, which are fitted as one ringdown (CO14).

## Tones

An area now looks for a steady swing in the 3 to 8 s before an onset, at each mode that it votes for, and names it as a tone. At first it did so at every onset. The first fault's ringdown then passed for a tone at the second, which cost 4 points on such cases. Now it does so only where it has not watched those seconds, as when a recording opens.

A tone as a fixed term of the fit was not built again. [It had gained 6 answers in 1,355](known-tones-and-modes.md#a-known-tone), and the ambient series had given nothing for close modes.

## The tests of the old rules

They used made-up votes, which have no right answer. Each pattern is now a story of `bench calibration`: sinking and late doubt in `fall`, rising and the failed check in `burst` and `second`, sidebands in `burst` and `pair`, rough and faint readings in `plain`, and readings beside a tone in `tone` and `tone stops`. The tests on real samples all stay.

## The second fitting

The model was fitted again after [the areas' fit had learnt to find hidden steps](hidden-disturbances.md), on 3,770 cases. They now include the first unseen generator, as `machines`, and 250 more falls. The figures below are cross-validated, and were used for tuning.

| Choice | Effect | Kept |
|---|---|---|
| The interval is fitted to the mode nearest in frequency | It had been fitted to the best match within 0.03 Hz, but judged by the nearest. On ANDES and TOPS, 91% hold in place of 86%. Nearly two thirds of the misses had been on WECC, which has many close modes. | Yes |
| Those cases count twice, and there are more of them | 93.9% hold | Yes |
| Margins of 3.2 scales, for 3.0 | Under a point more holds, on the core too | Yes |
| Two more signs: the areas that found a hidden disturbance, and those that see the swing | Misleading on `machines` goes from 0.34 to 0.27%, and late stale figures from 107 to 100, for 0.3 point. That is near chance. | Yes |
| Layers of 64 and 48, and 7,000 steps | 0.3 point more is answered | Yes |
| Areas are judged by their votes' own error, and not by the model's | With the new weights, a forger was named a window later. Now no weights bear on that scale. | Yes |

### Stale figures

Nearly all late stale figures were rough readings of a mode that had almost died away. So the choice was how to weigh the chance of a fall. Stale figures are those of `events` and `drops`.

| The weight of that chance, for a figure over 5% | Core | `machines` | Stale: first 4 s; later |
|---|---|---|---|
| 2, and up to 8 as the mode ends under 0.1 mHz; limit 10% | 93.4% | 90.3% | 170; 58 |
| 4, and it grows with the error from 1 point; limit 12% | 93.4% | 90.5% | 139; 52 |
| The same from 0.7 point | 92.5% | 89.3% | 122; 47 |
| **The same, and in proportion to the time since the disturbance** | 92.9% | 89.5% | 137; 41 |
| The same, but to the time since `describes_until` | 92.4% | 88.7% | 133; 35 |
| 3, from 1 point; limit 15% | 94.6% | 91.6% | 159; 73 |
| No limit | 95.5% | 92.7% | Over ten times as many later |

The first row left 75 and 32 stale figures in 150 runs of `bench falls`, where 0.8.0 left 68 and 19. The row that was kept was chosen to match that. On 200 new runs it leaves 60 and 13, and 0.8.0 leaves 75 and 11.
In those runs, each of 0.8.0's 13 emergencies still rises, and none later. So do 16 more. The swings' own network has a part in that.

A search over 1,500 such weightings found none that was better by more than 0.3 point in each generator. **So about a point of answers buys a quarter of the late stale figures,** whatever the rule.

### The three cases that 0.8.0 passed

Two tests of JE1 share one grid. Its mode is withheld for four windows after the fall, and then a fainter reading gives the old figure once more. In CO14's `burst` 7, a burst drags a reading down to 2.4%. Three rules were aimed at them. These are their effects on 67,703 other readings:

| Withhold a reading | Misleading, of 268 | Stale, of 178 | Answers lost |
|---|---|---|---|
| Over 5%, and rougher than an earlier one that had a 6% chance of a fall | 268 | 177 | 0.1 point on the core |
| Over 5%, with a doubt over 4 | 266 | 174 | 0.3 on the core, and 0.9 on `machines` |
| Under 3%, after 40% of the witnesses failed the check | 261 | 178 | 1.8 on `wide`, all of them poorly damped modes |

None removes a misleading reading after a burst. They would mend little but their own tests, so none was kept, and the three tests are still expected to fail.

### Ranges from zero (GC6)

A withheld mode's range reached zero whenever a fall had a chance of 3%. Now it reaches only as far down as leaves 2.5% below it. Of 1,170 withheld readings of healthy core modes, 2% reach zero for that reason, in place of 26%.

### The second unseen generator

Only its totals were read, in two runs. The model answers 87.2% of the modes, exactly as 0.7.0 does, and none of its 1,727 figures misleads, against 8. **The goal of 92% is missed.**

The second run had no limit on the risk. It answered 93.2%, and 1.28% of its figures misled. So the areas' fit now reaches the goal, but only just, and the limit costs 6 points there, for 3 on our own generators.
To reach 92%, the limit would have to let through four fifths of the right readings that it withholds. With no limit, our own cases have over ten times the late stale figures, so it was left where it matches 0.8.0.
These totals do not say how much of the 6 points is the chance of a fall, and how much is readings outside the trained range. That is the next thing to learn.

### Liars who aim at the model

On 66 new core cases, they cost 2.6 points beside a roster with no liars, where the goal is 2. Areas that merely stay silent cost 2.8, so the loss comes from having fewer honest witnesses. Without the flag for a hidden disturbance, the liars cost 2.8 too. Liars who push every sign toward trust made 1 figure of 2,687 mislead.

### The traps

Thirteen of the traps for ringdowns ran on a new seed, 31, with three grids each. One of 1,763 figures is wrong, none is too safe, and no dangerous window is silent. **Two traps got worse.**

| | 0.8.0 | The first fitting | Now | Now, with the weight 4 set to 1 |
|---|---|---|---|---|
| `control_ringdowns`: answered, of 188 | 129 | 130 | 94 | 147 |
| `between_2_and_3`: dangerous windows with no warning, of 58 | 2 | 4 | 15 | 15 |

So the weight on the chance of a fall costs far more on those three healthy grids than on the core. It is the likeliest cause of the unseen generator's 6 points too. The training has a fall in about one case of seven, far more than any real grid, so a better design might weigh only the *evidence* of a fall, and not its prior.
The missing warnings come from the swings' network, and are [SO1](swing-odds.md#faint-modes-near-3-so1).

## Open ends

- **The weights of the second fitting were not those of one clean run.** [The third fitting](chance-of-a-fall.md) has replaced them, and has today's figures.
- **The ambient series as a prior for close modes (PC13)** was not built again. [It had gained nothing](known-tones-and-modes.md#its-own-ambient-modes).
- **Real recordings.** The trips at 95 and 98 stations, the Nordic trip and the utility's export are each listed as an event. A real ringdown at four stations, which 0.7.0 certified and 0.8.0 withheld, could not be had again.
