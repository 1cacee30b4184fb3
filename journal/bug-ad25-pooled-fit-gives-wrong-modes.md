# AD25: the pooled fit gives modes that the grid does not have

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** On eight ringdowns from ANDES and TOPS, 5 of the 20 modes of `analyze --pooled` are over 0.03 Hz or 2 points from every true mode.

**Cause.** None of the five is made up. Each lies within 0.03 Hz of a true mode of 4 to 13%, and reads too little damping, with an interval of ±4.5 to ±10.6 points.
Their ringdowns start at only 2 to 6 mHz, and sink into a background of 0.5 to 1.2 mHz within 6 to 12 s. Three of the five lie among two true modes that are under 0.04 Hz apart.
The likely reason for the low readings is that the fit takes that background for the mode's tail. That was not shown directly.

**Tried.**

| Change | Those eight: wrong modes | Wanted modes found, of 13 | Five other ringdowns from ANDES: wanted modes found, of 14 |
|---|---|---|---|
| None: a span of 20 s, and a standard error under 4 points | 5 of 20 | 5 | 12 |
| A span of 15 s | 7 of 21 | 5 | 8 |
| A span of 10 s | 4 of 15 | 4 | 5 |
| A standard error under 2 points | 2 of 14 | 5 | 9 |
| Under 1.5 points | 0 of 8 | 4 | 8 |

**Open.** A shorter span does not help. A limit of 1.5 points passes the test, but it was chosen on the test's own cases, and it withholds 5 of 17 right answers. It would also
withhold a real trip that now reads 5.1 ± 6.4%. So it was not kept. A fix would give such a mode as a range alone, which changes the pooled record's format.

**Test.** `test_ad25_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail. It skips without those recordings.
