# JE42: a sinking mode is certified as safer than it is

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** In a slide from 10% to 1.5% over ten minutes, 4 of 8 grids had figures that were too safe by over three errors. One was 10.1% for a true 3.9%.

**Cause.** The tracker expects a slide once in 30,000 s, so that warnings are rare. Its median stays on the long mean, and the interval allowed only for slow drift.

**Fix.** The interval's low end and the standard error now come from [a second, wary chain](../ambient-wary-figures.md) too. The first case passes. On 24 new grids, such figures fell from 106 to 13, and no interval lay over 5% after a minute under 3%.
With [the second design](../ambient-wary-figures.md#the-second-design), 120 further slides had 8 such figures on 3 grids, where the first design had 112 on 24. Most of that gain is a larger stated error.
[Every low end now allows for a slide](../ambient-dates.md). In a tester's 28 slides, that took the intervals over the truth at the samples' end from 154 of 484 to 71.
It stays open in part, for that one in seven. [No estimator with narrow intervals can avoid that](../ambient-wary-figures.md#what-no-estimator-can-do), but an ideal one would miss a fifth to two thirds as often.

**Test.** `test_je42_*` in `tests/estimator/test_ambient_present.py`, and for the rest in `tests/known/test_ambient.py`.

**Cost.** Intervals are much wider. Of a steady mode at 7%, 134 of 1,056 lie wholly over 5%, where 622 did. The design's page has what was tried.
