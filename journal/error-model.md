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

## What got worse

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

## Open ends

The cached cases were made while the fit was still changing slightly, so a rebuild gives weights that differ a little. The model was still gaining from more cases.

Hidden steps of power after a loss (the generator `stages`) mislead in 13 of 1,250 readings on 100 new cases. Adding 240 such cases to the training left that at 13 of 1,240, so those weights were not kept. The areas' fit probably has to find the steps: it allows for only one hidden disturbance.
