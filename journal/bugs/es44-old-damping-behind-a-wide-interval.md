# ES44: the old damping was published for longer, behind a wide interval

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** A mode fell from 5.8 to 3% at 25 s. The second fix of ES1 published 5.8 ± 1.8, 5.6 ± 2.0 and 5.3 ± 2.3% at 32, 34 and 36 s. The first fix had published nothing after 32 s. The tester also showed that ES1's bound was not proven.

**Cause.** Weak signs of a fall only widened the interval. The measure of staleness allows three standard errors, so it did not see the figure any more.

**Fix.** Weak signs withhold the mode for that window, as `model_fails`, with a range down to zero. It carries `falling_from_pct`, so its alarm is no later (ES26). The last figure in that case is now at 30 s. [ES1](es1-old-damping-after-a-fall.md) is open again, and claims no bound.

A mode that already reads under 3% keeps the wide interval instead, as nobody takes it for safe. Withholding those too lost the readings of a steady, poor mode that ES21's test asks for. Its further fall can so be published late, which is part of ES1: that is 5 of the 24 high windows from 4 s on in its table.

**Test.** `tests/estimator/test_falls.py`: `test_nor_is_it_published_there_behind_a_wide_interval`, and the tests of weak signs.

**Cost.** These are 60 fresh grids, drawn as `bench falls` draws them from seed 500000. The other modes are all that were published before the fall or at another frequency.

| | Now | Second fix | First fix |
|---|---|---|---|
| Over a point high, under 4 s after the fall | 36 | 45 | 49 |
| The same, from 4 s on | 6 | 14 | 7 |
| Other modes published | 1,081 | 1,138 | 1,120 |

So 5 in 100 answers are lost. `bench accuracy` was not run again.
