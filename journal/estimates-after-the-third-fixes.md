# The estimator after the third fixes

This follows [the second table](estimates-after-the-second-fixes.md). It covers the further fixes of CO14 and ES7, and [the restored tests](loosened-tests-of-modes.md).

## What each rule costs

The votes of 55 core grids (`--seed 7100000`) were replayed under attack, with one rule taken out at a time. Before these fixes they answered 90.8%, and 0.5.0 answered 94.7%.

| Without | Points gained | What the rule is for |
|---|---|---|
| Weak signs of a fall | 2.1 | They halve the stale figures from 4 s after a fall on. [No cheaper rule was found](bugs/es1-old-damping-after-a-fall.md), so this cost stays. |
| The rule for sidebands | 1.5 | False modes after a second disturbance. A narrower one gave back 1.3 points, but [published stale figures](bugs/es83-neighbour-keeps-its-old-damping.md), and was undone. |
| Clear signs of a fall, a failed check, a quickening decay, a blur, or a swing that few areas read | 0 each | Wrong modes in other events. |

## On new seeds

This table was measured before the fixes of ES80 to ES83 undid three rules and narrowed two. Each cell is the estimator with those rules, then before these fixes (3984269), then 0.5.0. Each ran once on the same inputs. The first also has the changes to detection of the same day.

| | 44 core grids | Two controls of the traps | 23 field cases |
|---|---|---|---|
| Modes published | 5,889; 5,830; 6,566 | 302; 302; 391 | 78; 79; not run |
| Wrong | 1; 1; 0 | 0; 0; 0 | 7; 7; not run |
| Answered, under attack | 92.5%; 92.1%; 96.7% | no attack | no attack |
| Answered, no attack | 92.0%; 91.8%; 96.2% | **68%**; 68%; 91% of 315 | 11; 11 of 15 |
| Ranges that hold the truth | 99.1%; 98.6%; 98.0% | not counted | not counted |
| Windows that doubt a well damped mode | 11.2%; 11.6%; 6.4% | not counted | not counted |

The core grids are `bench accuracy core --areas 40 --grids 44 --seed 8300000`, with no breach of P4 now. That run also rejected one attempt at ES1, and nothing was tuned on it.
The traps are `control_ringdowns` and `control_faint` on seed 9471. On `damping_step`, 261 modes were published for 270, none was wrong, and none of the 73 dangerous windows was `quiet`.
`bench falls --seed 8310000 --grids 160` gave 109, 13 and 3 stale windows under 4 s, from 4 to 7 s and later, for 110, 13 and 3.

**Nothing is won back.** The core grids were run again after the fixes of ES80 to ES83. They answer 92.1% under attack and 91.8% without, as they did before the third fixes.
Of 5,797 modes 1 is wrong, 99.1% of the ranges hold the truth, 11.9% of the windows doubt a well damped mode, and P4 is not breached. The traps, the field cases and the falls were not run again.
That is 4.6 points less than 0.5.0. In the first run, 2.3 points were withheld for a possible fall.

**The traps' controls lose far more, and did so before these fixes.** Their ringdowns sink into the load noise sooner. In a replay of two such recordings, 76 of 155 answerable modes were right to a point.
Without the weak signs of a fall it was 103, and without the clear ones too, 109. That is the price of [ES44](bugs/es44-old-damping-behind-a-wide-interval.md), which had been measured only on the simulator's grids.
It stays, as a stale figure is worse than none.

**Not measured:** 400 areas, the hard families, the other traps, the real recordings and a live cluster.
