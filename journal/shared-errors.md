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
