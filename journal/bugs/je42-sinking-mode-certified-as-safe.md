# JE42: a sinking mode is certified as safer than it is

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_je42_*` in `tests/known/test_ambient.py`.

One definite cause is gone: the check for a sinking mode went by the votes' median, and the rounds could then lift the figure over 5%. [Earlier dates and a new network](../ambient-recovery.md#dating-a-figure-by-its-evidence) were measured, and lost.

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** In a slide from 10% to 1.5% over ten minutes, 4 of 8 grids had figures that were too safe by over three errors. One was 10.1% for a true 3.9%.

**Cause.** The tracker expects a slide once in 30,000 s, so that warnings are rare. Its median stays on the long mean, and the interval allowed only for slow drift.

**Fix.** The interval's low end and the standard error now come from [a second, wary chain](../ambient-wary-figures.md) too. The first case passes. On 24 new grids, such figures fell from 106 to 13, and no interval lay over 5% after a minute under 3%.
With [the second design](../ambient-wary-figures.md#the-second-design), 120 further slides had 8 such figures on 3 grids, where the first design had 112 on 24. Most of that gain is a larger stated error.
[Every low end now allows for a slide](../ambient-dates.md). In a tester's 28 slides, that took the intervals over the truth at the samples' end from 154 of 484 to 71.
A figure over 5% [now has a wider margin still](../ambient-dates.md#measured-again). In 16 new slides of ten minutes, intervals over the truth at their date fell from 15 of 285 to none, and at the record's end from 31 to 1.
In 12 slides of five minutes in the modal simulator, they fell from 17 of 141 to 3 of 137. It stays open for those: [no estimator with narrow intervals can avoid them all](../ambient-wary-figures.md#what-no-estimator-can-do).
The rule that lets a faint mode alarm if it was usually well damped went by the low end, so the margin would have lost such alarms. It now leaves that margin out.

**Test.** `test_je42_*` in `tests/estimator/ambient/test_present.py`, and for the rest in `tests/known/test_ambient.py`.

**Cost.** Intervals are much wider. Of a steady mode at 7%, 134 of 1,056 lie wholly over 5%, where 622 did. The design's page has what was tried.
The last margin took the covered time from 69.5% to 57.5%, and a steady mode's low end from 0.65 of its figure to 0.51. The test of that cost asked for 0.6, and now asks for 0.48.
