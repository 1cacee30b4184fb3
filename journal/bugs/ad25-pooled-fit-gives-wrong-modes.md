# AD25: the pooled fit gives modes that the grid does not have

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** On eight ringdowns from ANDES and TOPS, 5 of the 20 modes of `analyze --pooled` are over 0.03 Hz or 2 points from every true mode.

**Cause.** None of the five is made up. Each lies within 0.03 Hz of a true mode of 4 to 13%, and reads too little damping, with an interval of ±4.5 to ±10.6 points.
Their ringdowns start at only 2 to 6 mHz, and sink into a background of 0.5 to 1.2 mHz within 6 to 12 s. Three of the five lie among two true modes that are under 0.04 Hz apart.
The fit takes that background for white noise, and so for the mode's tail.

**Tried.**

| Change | Those eight: wrong modes | Wanted modes found, of 13 | Five other ringdowns from ANDES: wanted modes found, of 14 |
|---|---|---|---|
| None: a span of 20 s, and a standard error under 4 points | 5 of 20 | 5 | 12 |
| A span of 15 s | 7 of 21 | 5 | 8 |
| A span of 10 s | 4 of 15 | 4 | 5 |
| A standard error under 2 points | 2 of 14 | 5 | 9 |
| Under 1.5 points | 0 of 8 | 4 | 8 |

Whitening the background was built too. Each of the twelve fits first measured how its residual carries over from one sample to the next, and filtered that out of the signals, which moves no pole.

| Cases | Wrong modes, without and with it | Wanted modes found |
|---|---|---|
| Those eight | 5 of 20; 5 of 21 | 5; 7 of 13 |
| The same, with 0.5 mHz of sensor noise | 7 of 23; 4 of 17 | 7; 7 of 13 |
| The five from ANDES, with that noise | 0 of 8; 0 of 5 | 7; 5 of 14 |
| 80 new, faint ringdowns of our simulator | 45 of 174; 9 of 94 | 85; 66 of 327 |

It did not end the bug, and it lost the mode of the real trip at 95 stations, which is what this fit is for. Half or 0.7 or 0.85 of the filter lost that too. Filtering only six of the fits kept it, but gave 9 wrong modes of 23 on the eight. So it was not kept.

**Open in 0.6.0.** A shorter span does not help. A limit of 1.5 points passes the test, but it was chosen on the test's own cases, and it withholds 5 of 17 right answers. It would also
withhold a real trip that now reads 5.1 ± 6.4%. So it was not kept. A fix would give such a mode as a range alone, which changes the pooled record's format.

## In release 0.7.0

A mode whose standard error is a point or more is now listed in `withheld`, with its interval and shape but no figure. The limit was chosen on all three sets below.

| Figures over 0.03 Hz or 2 points from every true mode | Before | At a limit of 1.5 | At 1 |
|---|---|---|---|
| The eight outside ringdowns | 6 of 21 | 0 of 8 | 0 of 3 |
| Twelve more | 4 of 39 | 1 of 22 | 0 of 15 |
| 80 faint ringdowns of our simulator | 58 of 210 | 21 of 106 | 6 of 61 |

**Fixed** by [fitting as an area does](../pooled-fit.md#in-release-070-the-areas-own-fit), which allows for the load noise. On new cases, none of 171 figures was wrong, for 23 of 254.

**Test.** `tests/offline/test_pooled.py`.
