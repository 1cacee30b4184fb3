# VS2: a loud mode that turns unstable gets its emergency late

**Found by** the tester of the fixes of detection, a model. The fix of [JE6](je6-loud-healthy-mode-warns.md) caused it. It is **open**, though an area now warns sooner.

**How it showed.** A mode of 6 mHz rms at 0.25 Hz got a swing at -1.9% from 200 s. On four grids, the emergency came at 248, 262, 244 and 268 s, where 0.7.0 gives 232, 220, 244 and 232 s. One area alone warned 74 s later.

**Cause.** A trend's error is raised by up to four times while a swing is near its mode's usual size, and the fit alone may not warn of growth.

**Tried.** Each rule was run on one area's signals at 0.25 to 0.7 Hz, on seeds that took no part in the choice. There were 64 healthy runs of 10 minutes at 6 or 12 mHz rms, and 64 at 6 mHz rms with a swing of 4 mHz that grows by 3% a second.
A run has false growth if two windows within 30 s say `growing`. The figures in brackets are from the seeds that chose the rule.

| The doubt is lifted | False windows | Runs with false growth | Median time to a warning | To `growing` |
|---|---|---|---|---|
| Always, which undoes JE6's fix | 866 (1,145) | 30 (37) | 53 s | 60 s |
| Never, as in JE6's fix | 94 (84) | 3 (2) | 76 s | 88 s |
| If the fit is surely poor | 99 (151) | 3 (9) | 63 s | 75 s |
| **The same, unless the trend grows** | 99 (107) | 3 (2) | 67 s | 88 s |

The third rule brought back false growth in JE6's own test. So did lifting the doubt of growth only where the fit surely grows.
On the first seeds, a doubt of at most two gained 12 s for 11 runs with false growth. Lifting it at 1.5 times the mode's largest past size gained 2 s for 7 such runs.

**Decision.** JE6's fix stays, with the last rule of the table, because the old bug was worse. Without the fix, half of the loud, healthy runs show false growth within 10 minutes, and 0.7.0 raised false emergencies on three of the tester's four grids before the danger began.
An operator could not tell the true emergency from those. With the fix, the true one comes late, but it came on every grid.

**A second change.** With JE6's [second fix](je6-loud-healthy-mode-warns.md#the-second-fix), the doubt of growth can be lifted too where the fit is surely poor.
It stays in an area's first two minutes, and after an onset, where lifting it had 6 of 24 steady tones called growing, for 1.
On 32 new runs, the median time to a `growing` alarm fell from 92 to 81 s, and 31 had one within 100 s, for 27. Calling a warning `growing` once its size had risen for 30 s gained only 3 s, and was not kept.

**What is left.** The tester's grids gained nothing: their emergencies come at 272, 262, 244 and 266 s, so the first is later than before. Its swing shrinks from 29 to 15 mHz between 240 and 256 s, as the healthy mode's swells do.
Release 0.7.0 alarmed when the unstable part had 7 to 15 mHz, a size that this healthy mode reaches by itself. No rule that was tried is as early without its false emergencies.

**With the odds,** which have replaced those rules, the test still fails. On the scorecard's 16 such cases of seed 1, the right alarm takes a mean of 22.1 s, with no false alarm. Release 0.7.0 takes 19.9 s on them, with 7 false alarms. The tester's four grids were not run again.

**Tests.** `test_vs2_` in `tests/estimator/detection/test_false_warnings.py` and `test_warnings.py` show the earlier warnings, and that in `tests/known/test_swings.py` what is left.

## How early any rule can be

This is calculated, and not simulated. Tell a test everything: the healthy mode's frequency, damping and size, and the swing's start, phase and growth. The best such test is the matched filter (Neyman and Pearson).
The mode decays at σ = 0.094 a second, and its load noise is q = 2σ · 36 mHz². The swing is s = 4 mHz · exp(0.03 t). Its sudden start is left out, as a mode that turns unstable has none.
After t seconds the filter's output has moved by d standard deviations, where d² is the integral of (s' + σ s)² / q. A rule that catches half of such swings by then also fires on a share Φ(−d) of healthy stretches.

| Seconds after the start | d | Healthy stretches that alarm |
|---|---|---|
| 32, the median of 0.7.0 | 1.9 | 1 in 33 |
| 44 | 2.8 | 1 in 400 |
| 56 | 4.1 | 1 in 47,000, or one a month |
| 64, the median now | 5.2 | 1 in 12 million |

So **no fix gives back the time of 0.7.0** without a false emergency about every 20 minutes on such a grid. At one a month, even this test would gain only 8 s, and a real rule is told none of those things.
