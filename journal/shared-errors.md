# Errors that all areas share

It covers [CO14](bugs/co14-second-disturbance-gives-wrong-modes.md), [PC13](bugs/pc13-modes-blend.md), [JE1](bugs/je1-safe-figure-after-a-fall.md) and [JE7](bugs/je7-undamped-mode-called-forced.md).

## The problem

The witness rule bounds liars. Honest areas that fit the same wrong model to the same 20 s agree with one another, and pass it.
The proposal was that each area also fits one more pole and a later start, and that its error is at least the spread of those fits.

## The rig

Each area's votes were stored once, with four rival fits beside them. The coordinator and the alarms were then played on them without the rounds, as `bench replay` does. No area lied.

| Set | Tuning | New seeds, from 7000 |
|---|---|---|
| A burst or a second fault, as `two_disturbances` in the tests draws it, on 10 areas | 56, and later 155 | 132, of which 88 are bursts |
| Falls of `bench falls`, watched for 16 s | 42, and later 141 | 88 |
| The same, watched for 40 s | 40 | 32, from seed 5000 |
| Core grids of 20 areas | 28, and later 61 | 44 |
| Undamped modes; steady tones | 24; 24 | 22; 22 |
| Trap recordings | 10 | 9 |
| Outside cases from ANDES and TOPS | 22 | None |

Wrong readings come several to a grid, so a difference of a few is chance. The outside cases give only 37 window readings, of which one is wrong. **They cannot show a change in PC13.**

## Rival fits in each area

A vote's error was raised to its distance from the nearest pole of a rival fit. These are the first tuning sets. An alert counts as lost if it has not risen when the recording ends, 16 s after the fall.

| Rival | Wrong; published, after a second disturbance | Core answers, of 323 | Outside readings | Of 31 alerts after falls: over 4 s later; lost |
|---|---|---|---|---|
| None | 18; 2,223 | 310 | 37 | |
| None, with every error 1.2 times as large | 16; 2,152 | 310 | 31 | 0; 0 |
| The proposal: one more pole, and a start 2 s later | 4; 1,707 | 294 | 6 | 2; 5 |
| The later start, at half its distance | 9; 1,955 | 305 | 21 | 0; 2 |
| One more pole | 15; 2,182 | 310 | 35 | 1; 1 |
| No priors on phase or decay | 10; 2,187 | 310 | 35 | 0; 2 |
| A restart at the likeliest moment, however unlikely | 6; 2,036 | 305 | 30 | 1; 4 |
| No rival, but the check's drift times its misfit | 13; 2,139 | 311 | 35 | 1; 4 |

**The proposal fails.** A later start drops the loudest seconds, so its distance is mostly its own noise. It withholds five in six outside readings. No rival removes more than one of the 9 stale figures from 4 s after a fall.

**The restart is the best unfinished design.** On the new seeds, on top of the design below, it took the wrong readings from 41 of 4,989 to 14 of 4,511. But it lost 7 of 51 alerts and 2 of 6 emergencies, since a restart explains a true fall too.
The fit without priors gave 31 of 4,938, and lost one alert. Neither was kept, and the processor time of neither was measured.

The obstacle is that alarms go by an interval's top. The next step is to send the restart's distance apart from the error, so that it widens the published interval while alarms keep the narrower top. That needs a new field in the votes and in the record.
This patch restates the rig's restart for the product, and applies with `git apply --unidiff-zero`:

```diff
--- a/src/swingwatch/estimator/area/local.py
+++ b/src/swingwatch/estimator/area/local.py
@@ -4,0 +5,2 @@
+
+from copy import deepcopy
@@ -18,0 +21 @@
+    DAMPING_PCT,
@@ -80,0 +84 @@
+    votes[:, ERROR_PCT] = np.fmax(votes[:, ERROR_PCT], _moves_if_struck_pct(fitted, votes))
@@ -84,0 +89,15 @@
+
+
+def _moves_if_struck_pct(fitted: SpanFit, votes: Floats) -> Floats:
+    """How far each vote moves if the modes may start afresh at the likeliest moment."""
+    rival = deepcopy(fitted)
+    rival.ringdown.restart_at(max(check.any_disturbance(fitted.ringdown).at_s, 0.5))
+    try:
+        for _ in range(3):
+            rival.ringdown.step()
+    except (np.linalg.LinAlgError, ArithmeticError):
+        return np.zeros(len(votes))
+    rows = rival.estimates()[0][:, None]
+    sideways_pct = 100 * (rows[..., HZ] / votes[:, HZ] - 1)
+    moves_pct = np.hypot(sideways_pct, rows[..., DAMPING_PCT] - votes[:, DAMPING_PCT])
+    return np.fmin(moves_pct.min(0), tuning.MAX_ERROR_PCT - 0.1)
```

## Earlier windows as the rival

The windows before a burst have already read the same loud seconds without it, at no cost. Of over twenty signs, the drop from such a reading picked out wrong readings best: 34 of 74, among 3% of the right ones.
So half of a reading's distance under an earlier one, less that one's error, is added to its error in quadrature.

| Which earlier readings | Wrong, of about 6,020 | Of 14 emergencies in 40 s: the longest delay; lost |
|---|---|---|
| None | 68 | |
| All of the track's | 39 | 10 s; 6 |
| All, adding at most twice its own error | 45 | 10 s; 3 |
| Those whose span starts where this one does, adding at most three errors | 47 | 0 s; 0 |
| **Those that start within 4 s of it, adding at most three errors** | 42 | 2 s; 0 |

**A wrong guess.** On falls that were watched for 16 s, the second row seemed nearly free. Most emergencies rise later than that.

On the new seeds, the last row took the wrong readings from 53 of 4,986 to 41 of 4,989. The core answered 509 of 539 with and without it, and the traps' controls 188 of 204.
All 76 alerts and 19 emergencies after falls still rose. Three alerts and five emergencies came 2 to 4 s later. It made no older rule needless, as far as we looked: none was taken away to see.

## A stricter doubt of a fall

The tuning falls had 45 stale figures from 4 s on. Each rule was set to withhold 2.5% of the core's answers.

| Withhold by | Stale figures removed |
|---|---|
| The doubt, at a lower limit | 15 |
| The doubt times the figure's age | 15 |
| The doubt times the growth of its error | 7 |
| The doubt times the number of its readings | 20 |
| The doubt, for figures over 5% alone | 21 |

Odds over 0.55, whatever the drift, removed 34 and cost 24% of the answers. Sparing a mode's first two readings did not make that cheaper.

The last row was built, as a weight of 1.5 on the doubt in the rule "may be falling". **It failed on the new seeds, and was taken out.** The stale figures from 4 s on fell only from 26 to 20, while all figures on those grids fell by 14%.
The core answered 489 for 509, the traps' controls 154 for 188, and the outside cases gave 24 readings for 37.

Most stale figures are of a mode that the fit has under 1 mHz by the window's end. The newest seconds then hold little evidence either way, so any rule that withholds them withholds healthy ringdowns too.

## Evidence that a swing is forced

These are medians over each tuning recording.

| Sign | Undamped modes | Tones | Outcome |
|---|---|---|---|
| The quadrature of its phases | 0.02 to 0.08, and 0.11 in the traps | 0.06 to 0.78 | Built at 0.19, and then [undone](bugs/vd1-tone-turns-poorly-damped.md). The figures below, and those under attack, were measured with it. |
| The scatter of its damping, over its error from noise | 0.7 and up | 0.3 to 1.7 | They overlap, and a limit cycle is as steady as a tone. |
| The same for its frequency | 0.4 to 1.9 | 0.4 to 1.1 | They overlap. |
| A named source | | | Not tried: [an unstable mode can get one](bugs/so61-unstable-mode-gets-a-source.md). |

| On the new seeds | Before | Now |
|---|---|---|
| Undamped modes that were ever called forced, of 22; in so many windows | 10; 100 | 0; 0 |
| Falsely forced readings in the traps | 5 | 0 |
| Tones that were ever called forced, of 22; in so many windows | 19; 650 | 11; 336 |
| Forced readings on the core grids | 174 | 120 |
| Forced readings on the outside cases, which are not new | 171 | 144 |

Each of the 42 first alarms and 22 emergencies rose in the same window as before.

## Under attack

Both designs were later undone, for [VD1](bugs/vd1-tone-turns-poorly-damped.md) and [VD3](bugs/vd3-wider-error-loses-an-emergency.md). With them, `bench accuracy core --areas 20 --grids 22 --seed 8800000 --attack mixed` answered 236 of 250 modes under attack. P4 had no breach in 440 windows, and 1 of 1,679 readings misled.
It published 52 of 130 tone readings as forced, and no mode. The same seeds were not run without the designs.

## Withholding the figure, and keeping the alarm

This is the design that was kept. A wider error lost alarms because alarms go by an interval's top. A withheld mode can carry its figure in `falling_from_pct`, with its top unchanged, and alarms weigh that as if it were published. So two rules now withhold, and widen nothing.

- **Sinking.** The reading lies under an earlier one of nearly the same loud seconds, by 0.65 of the root sum of squares of both errors and one point. A young track answers for what was read within 0.125 Hz before it began, which catches sidebands.
- **May have fallen.** For a figure of 5 to 13%, the doubt times the span's share of a window is over 2.

### The result

These seeds, from 50000, were first played after the constants were fixed. The same stored votes were played with and without the two rules, and no area lied.

| | Without | With |
|---|---|---|
| 110 bursts and 55 second faults: wrong; published | 78; 6,449 | 39; 5,938 |
| False alarms of low damping on them | 22 | 17 |
| 165 falls: stale in the first 4 s; the next 3 s; later | 93; 17; 13 | 79; 7; 4 |
| Falls with a stale figure from 4 s on; all figures on those 165 grids | 18; 3,574 | 7; 3,037 |
| True first alarms; emergencies, on both sets | 418; 111 | All, each in the same window |
| 55 core grids of 20 areas: answered, of 746 | 686 (92.0%) | 668 (89.5%) |
| Their windows that doubt a well-damped mode | 51 | 62 |

`bench accuracy core --areas 20 --grids 33 --seed 8810000 --attack mixed`, on other new seeds, answered 359 of 378 modes under attack. P4 had no breach in 660 windows, and 2 of 2,198 readings misled. It was not run without the rules.

Two sets were in view while tuning, wholly or mostly. On 83 new brakes and trips from ANDES and TOPS, with the 8 old cases, the wrong readings went from 5 of 819 to 2 of 597, which is too few to tell from chance.
On six trap recordings of controls and steps, the answers went from 183 to 143 of 232, and none was wrong either way. **So the cost falls mostly on faint, well-damped ringdowns,** which lose a quarter of their figures, nearly all of them late ones.

### What was tried

The tuning set grew to 711 second disturbances, 806 falls and 237 core grids. The rows come from several stages of it, so they give shares.

| Rule | Wrong readings removed | Core answers lost |
|---|---|---|
| Sinking, by the track's own readings | 45% | 2.0% |
| With its neighbours' earlier readings | 53% | 2.2% |
| **With those, unless the earlier error is four times as large, or the mode grows** | 48% | 0.5% |
| Rises too, at 0.6 of the weight | 5 points more | 3 points more |
| The rival fit with a restart, alone | 52% | 14% |
| In each area, a trial burst on each mode over every pair of moments, and the poles' shift averaged by likelihood, alone | 57% | 7.9% |
| That trial, beside sinking | 16 points more | 1.2 points more |
| A misfit over 0.55 in the check, beside sinking | 9 points more | 1.5 points more, and 8% of all figures after second disturbances |

The trial burst is the best design that was not built. It needs a further number in each vote, which a report of 0.7.0 has no place for, and it leaves almost no room over 88% answered. It is weak alone, probably since the fit has already taken the burst for load noise or for a sideband.

**Two sets of new seeds refuted earlier constants.** On the first the core fell from 92.6 to 86.8%, and on the second from 94.2 to 87.0%. In crowded grids the first short spans blur modes and read too high, and then vetoed every later, right reading. Hence a far sharper reading overrules. Both sets then joined the tuning.
On the second, one of 415 true alarms after second disturbances did not rise. It was a second alert for one event, at 1.67 Hz and 0.4 mHz, beside the alert at 1.59 Hz, which did rise.

For falls, weighing the doubt by the span, the figure's age or the number of its readings gave nearly one curve, and weighing it by the damping or the error was worse. The limits of 5 and 13% took the lost answers from 4.1 to 1.2%, and let 1 more of 99 stale figures through.
The drawn falls seldom start over 13%, so that limit is a matter of cost: such a mode is judged as before. [JE1](bugs/je1-safe-figure-after-a-fall.md) has the price of going further.

### What is left

- The top of a sunk reading's range is still too low after a burst, since alarms go by it. Of the ranges that carry a figure, 63 of 766 lay under the truth, for 8 of 257 before.
- A burst that comes before any good reading, or that opposes the swing and so reads too safe, does not sink.
- After a true fall, the new figure is certified only once the old readings' loud seconds have left the window. Until then the alarm says "not certified".
- No older rule was taken away to see whether it is now needless.

## A doubt that was forgotten

A third pass listed the 59 readings that were still wrong on 618 tuning grids, with about 25 signs of each. The areas' reports were stored once, and played without the rounds.

**Many had been doubted a few windows earlier.** A burst fails the check while it is near the span's end. As the span grows, the fits take it for sidebands or load noise, and pass again with the same seconds in them. Others had risen above earlier readings, as after a blow that opposes the swing.

| Withhold a reading if, on the tuning grids | Wrong ones removed, of 59 | Core answers lost, of 1,350 |
|---|---|---|
| **20 or 30% of the honest witnesses failed the check earlier in its span** (a quarter, for 16 s, was kept) | 21; 16 | 2; 2 |
| **It rose 0.65 or 0.8 above a like reading of the same seconds** (0.7 was kept) | 16; 12 | 12; 6 |
| It rose 0.65 above any earlier reading | 26 | 101 |
| An earlier window of its span doubted a fall | 18 | 113 |
| An earlier reading of its span sank | 14 | 52 |
| 30% of the areas have a stray vote within 0.14 Hz | 19 | 62 |
| Over two peaks lie within 0.125 Hz | 28 | 131 |

A third rule withholds a decay that [has levelled off](bugs/je11-ringdown-over-an-unknown-tone.md). Alarms keep the figures that these rules withhold.

| On new seeds | Before | With the three rules |
|---|---|---|
| 250 bursts and 40 second faults: wrong; published | 55; 7,470 | 39; 6,418 |
| 24 tones that fade after a fault | 88; 437 | 50; 356 |
| 48 ringdowns over an unknown tone | 6; 264 | 3; 242 |
| 32 brakes from ANDES and TOPS | 4; 241 | 3; 225 |
| 63 trap recordings, cut to 30 areas | 1; 2,264 | 1; 2,196 |
| Their controls: answered, of 667 | 489 | 488 |
| Alarms on 130 lasting falls, and on 110 second disturbances with modes from 2% | 212 | All, none later |

The traps' one wrong reading is too safe, and 0.7.0's rules publish it too.

**The gain on new seeds is smaller than in tuning,** where the wrong readings after second disturbances fell from 51 to 29. It costs one in seven figures after a second disturbance, and about one in a hundred answerable ones on the core grids. Wrong readings come several to a grid, so the small differences may be chance.
