# JE6: a loud, healthy mode raises false emergencies

**Found by** a model that read the journal and the manual, and then tried it. It is **partly fixed**.

**How it showed.** A mode of 6% and 12 mHz rms at 0.25 Hz gave two false `growing` emergencies and an alert in 10 minutes, on 2 of 2 grids.

**Cause.** A trend's error comes from its own scatter, over as few as three cycles, and the smoothest stretch is chosen. Load noise often gives so smooth a rise. The ambient level cannot help, as it is never learnt near a swing.

**Fix.** `detection/habits.py` remembers for 10 minutes how large each swing became before it died away by itself, with no disturbance and no warning.
A mode of 5% with that usual size has a known load noise, which tilts a trend by 8.9 points over the root of its cycles, times its usual size over its present one. A warning must stand against that error too.
The error is raised by a factor of four at most, so a clean tone still warns. A swing that was there when the area started has its error doubled for two minutes.

**Measured** on one area's signals, with 60 runs of 10 minutes at 6 or 12 mHz rms and 0.23 to 0.77 Hz, and 16 runs of each danger. The rule was tuned on other seeds.

| | Before | Now |
|---|---|---|
| Windows with a false warning | 856 | 69 |
| Runs with two false `growing` windows within 30 s, of 60 | 33 | 3 |
| Median time to warn of a steady, growing, noisy or wandering tone | 12 s | 12 s |
| The same for a mode of 1 mHz rms that turns unstable (8 runs) | 38 s | 38 s |
| The same for one of 4 mHz rms (8 runs) | 22 s | 36 s |
| Windows that warn of a mode of 4 mHz rms in the 150 s after it falls to 1%, of 600 | 192 | 66 |

**Cost.** The last two rows. On a grid that is already loud, those early warnings had no better grounds than the false ones. Such a swing is still listed as `oscillating`. A tester later measured longer delays, which [VS2](vs2-loud-mode-warns-late.md) weighs against this bug.

The two grids that first showed it now have no emergency. One still has a false alert, 66 s after its start, so that case still fails.
On 28 traps with a new seed, every count is the same as in 0.7.0, and the ISO New England emergency still comes at 76 s.

**Tried,** on the tuning seeds, where 33 of 60 runs had such false growth. With the usual size at 0.4, 0.6, 0.8 and 1 of the largest, 19, 12, 8 and 7 were left. Nearly all of the rest were in an area's first minute.
Doubting every swing in that minute would delay true warnings in short recordings.

**Tests.** `test_je6_` in `tests/estimator/detection/test_false_warnings.py`.
The test of a rough trend in `tests/estimator/detection/test_warnings.py` now begins with four calm windows, because at an area's start such a trend waits for up to two minutes. The test after it holds that bound.

## The second fix

Most of the false alarms that were left came from one window, often with a trend of two cycles. A warning stands for 30 s while its trend is unclear, so that one window filled an alarm's count.

Where a swing may be a loud mode's chance swell, and no disturbance hides it, its warning now needs three cycles to begin. It stands unseen for 4 s for each window that has repeated it, unless its trend is as clean as a tone's.
A slow mode's swells are matched within 0.07 Hz, since 15% took one mode for several.

**Measured** on one area's signals, with an alarm counted as the rules count one. There were 48 healthy runs of 10 minutes and 200 of an area's first 130 s, at 6 or 12 mHz rms and 0.23 to 0.66 Hz. The last three rows include [VS2's](vs2-loud-mode-warns-late.md) change.

| Runs with a false alarm, of 248 | Three sets of seeds that chose the rules | A new set |
|---|---|---|
| The first fix | 13, 23, 17 | 17 |
| Only the three cycles | 6 | |
| Only the earned standing | 1 | |
| Only a fit's error raised by 1.4 (not kept) | 9 | |
| Cycles, and a standing as long as the trend's span beyond them (not kept) | 4, 8, 9 | |
| The same, with 0.07 Hz | 4, 5, 7 | |
| **Cycles, earned standing and 0.07 Hz** | 0, 1, 3 | 1 |

On the new set, false emergencies fell from 4 to none, and the long runs' false windows from 72 to 18 of 14,000. The case that first showed the bug passes on four grids.

**Cost.** A growing swing that a recording opens on alarms 2 s later, in the median. Of 160 tones that a recording of 60 s opens on, 153 alarm, for 157. Dangers that start on a quiet grid are no later, and the ISO New England emergency still comes at 76 s.

**Tests.** `test_je6_*` in `tests/estimator/detection/test_warnings.py` and `test_false_warnings.py`.

**What is left.** Load noise can give a healthy mode any course for a while, so the rate cannot be zero. Five of the 992 runs had an alarm, and four of those an emergency. `test_je6_` in `tests/known/test_swings.py` shows one.

## A third attempt

Nearly all that is left is a mode's first swell, before its area has seen one die away. So two rules doubted every swing in an area's first two minutes, and not only those that were there at its start. A third asked whether a rise levels off, as in [JE41](je41-tone-that-settles-is-growing.md).
They ran on 700 healthy runs of an area's first 130 s, at 6 or 12 mHz rms, and on 150 true swings that start to grow 40 s after the area's start.

| Rule | Healthy runs with a false emergency | True emergencies that came later | The most by which one did |
|---|---|---|---|
| As it is | 3 | | |
| Every early swing needs three cycles, and earns its standing | 2 | 8 | 12 s |
| The same, and its error is doubled | 2 | 51 | 22 s |
| A rise that levels off is not growing | 3 | 4 | 6 s |

None gains more than chance, so the first two were not kept. Thirty healthy runs of 10 minutes had no alarm under any of them.

**No rule can end it wholly.** A mode's course is a one-to-one function of the load that drives it. So each course that raises a true emergency is also the course of a healthy mode under some load noise.
A rule can only trade false emergencies for late ones. [VS2](vs2-loud-mode-warns-late.md#how-early-any-rule-can-be) works out the best possible trade.

## With the odds

In 600 runs of five minutes, at 6 or 12 mHz rms and 0.2 to 1.3 Hz, one area never gave a warning that would alarm. That holds with [the rule of the mean size](../plain-rules-for-swings.md), and with two new sets of weights, so those could show no gain. Whole grids of ten areas had no emergency in 64 such runs, and two had a `withheld` alert from the fit.
The test's first seed now passes. Of 1,107 further seeds, one fails, and the test has that one too.
