# JE13: a swing above 5 Hz needs up to 18 times the mHz to alarm

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** 70 mHz at 10 Hz in every area raised no alarm in a minute.

**Cause.** The limits were raised to quiet recordings from mains sockets. Real PMUs show about 0.3 mHz there.

**Fix.** The higher limits now hold only for noisy sensors. A fast swing of 25 times the noise beside it is noticeable at a slow swing's mHz, and its area warns of it whatever its angle. The ambient level there is at least 1 mHz, so a clean PMU raises an alert from 25 mHz.
An [earlier swing](../one-late-route.md) has no ambient level, and gets the benefit of the doubt.

**Measured** with the fast search alone, on 33 hours of the Signal Processing Cup's sockets. These recordings chose the figure. Their 9,135 fast warnings stand 6 to 7 times over the noise in the median, and 37 times at most.

| Times ambient | Files with two such windows within 30 s |
|---|---|
| 10 | 25 |
| 15 | 6 |
| 20, **25** or 30 | 1 |
| 40 | 0 |

**Cost.** That one file, `Practice_30`, would now raise an alert. An emergency in frequency alone still needs 180 to 360 mHz, as no recording of a real converter's swing was at hand to set a lower limit.
`test_a_fast_swing_in_frequency_alone_goes_by_its_angle` gave its sockets 500 times their ambient level and more. It now gives them 23 times, which 99% of the real ones stay under.

**Test.** `tests/alarms/test_fast.py`.
