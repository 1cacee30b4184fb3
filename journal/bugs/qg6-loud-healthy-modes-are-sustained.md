# QG6: several loud healthy modes are called sustained

**Found by** a model that reviewed [the rule for a swing that is large on average](../plain-rules-for-swings.md), with a generator of its own.

**How it showed.** Load noise drove modes of 0.6, 0.75 and 0.9 Hz to 12 mHz rms each, and all had 8% of damping. Three of three grids raised an unconfirmed "Sustained oscillation" alert within four minutes. None did before the rule.
With two such modes, one of two grids raised advisories. One mode of 12 mHz, or three of 8 mHz, raised nothing on two grids each.

**Cause.** The mean is of the largest swing within a factor of 1.5 in frequency. So several modes fill it together, although none is large on average.

**Fix.** The largest of several modes jumps from one frequency to another, while one swing that strays moves step by step. If the largest swing jumps by over 12% in more than 22% of the windows, the mean counts only the swings at its usual frequency.

**Options.** These replay one area's sightings in 540 runs of four minutes, all of which were used for tuning. Each figure is the share of windows in which the rules of size warn. The healthy runs have two or three modes of 6 to 10%, at 7 to 13.5 mHz rms each.

| The mean counts | Healthy modes | A poor mode | A straying tone | One that also swells and fades |
|---|---|---|---|---|
| The largest swing, as before | 15.3% | 73.0% | 97.4% | 94.7% |
| One swing, followed from window to window | 8.3% | 72.4% | 97.2% | 94.1% |
| Its usual frequency, or else the largest less the second largest | 0.7% | 71.4% | 92.6% | 88.6% |
| The same, less half of the second | 1.1% | 71.4% | 93.9% | 91.3% |
| Its usual frequency, if a fifth of the windows jump | 0.8% | 72.2% | 94.2% | 90.4% |
| The same, with a quarter | 1.5% | 72.5% | 95.7% | 91.6% |

Our first guess was the third row, since a straying swing is at one frequency at a time. But the detector often sees such a swing as two.

**Measured** on new seeds, with the whole detector. The figures are the shares of windows with a warning.

| | Before | Now |
|---|---|---|
| 60 runs of healthy modes, at 10.5 to 13.5 mHz rms each | 21.7% | 1.7% |
| Those runs with five warnings or more | 24 | 3 |
| 40 poor modes | 79.2% | 78.8% |
| 40 straying tones of 22 to 45 mHz | 98.7% | 97.9% |
| 40 that also swell and fade | 94.5% | 92.9% |

**What is left.** One healthy mode that is large on average by itself still alarms, as it is meant to ([JE6](je6-loud-healthy-mode-warns.md)).

**Tests.** `test_qg6_*` in `tests/estimator/detection/test_plain_rules.py`.
