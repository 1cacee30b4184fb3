# ES7: withheld ranges miss the truth

**Found by** the model that tested the estimates.

**How it shows.** On grids from outside simulators, a withheld mode's range often misses the true damping, or lies at no mode. On four such recordings, 65 of 111 ranges held a true mode. They are not in this repository, so the test uses a made-up grid with crowded modes.

**Cause.** `_is_worth_listing` in `certify/survey.py` lists rough peaks that are blends of several modes, and `_examine` narrows a `too_uncertain` range.

**Fix.** Nearly all misses lay at no mode: 1,399 of 8,781 entries on made-up grids, against 43 that missed a mode's damping. Most were rough, and no area saw a swing there. An entry whose votes are over 5% is now left out if its error is over 0.02 Hz
in frequency and no swing backs it. On the crowded grids, 100 of 104 ranges then held a mode, for 250 of 302. These seeds were used in the work.

The second fix leaves out two more kinds. In a replay of 14,431 entries, 1,819 lay at no mode.

- **A rough peak within 0.1 Hz of one with more witnesses.** Of those, 45% lay at no mode. `_is_a_shoulder` keeps one that could raise an alarm, and any that the record marks `may_be_poorly_damped` ([ES82](es82-falling-mode-dropped-as-stray-votes.md)).
- **A well damped local mode that too few areas read, with an error over 3 points.** Of those, over a third lay at no mode.

On 64 new seeds of second faults, bursts and forcings, the entries at no mode fell from 342 of 1,757 to 228 of 1,542. These counts, and those below, are from before ES82's fix, which lists some of those entries again.

**Still open, in part.** Rough entries that warn of poor damping are kept on purpose, and so are those where areas see a swing. In that replay, about 8 entries in 100 still lie at no mode, for 13. The outside grids are in [the table](../estimates-after-the-third-fixes.md).

**Test.** `tests/estimator/test_stories.py`, and the tests of stray votes and local modes in `test_findings.py`. `test_es7_*` in `tests/known/test_estimates.py` has a case that remains.

**Cost.** Rough ranges of healthy modes are listed less often, the true ones too. Two tests in `test_ranges.py` had relied on such entries, and keep their assertions: one has 350 trials for 250, and in the other the areas now see their mode swing. That one is narrower than it was, since its old input lists nothing. That input is now a case of [LT8](lt8-rough-reading-is-not-listed.md).

## In release 0.7.0

One statistic replaces the five kinds of unlisted candidate: see [the table of rules](../withholding-rules.md#listing-es7-and-lt8). Rough entries that warn of poor damping are still listed on purpose, and most entries at no mode are of that kind.

**Then narrowed again,** by [a better statistic](../intervals-and-listing.md#listing): 299 of 14,717 tuning entries lie at no mode, for 573 of 14,393. No fix is possible for the rest. Boosted trees still leave 1 in 100, when they list only 64% of the true peaks.
[The areas' ambient modes](../known-tones-and-modes.md#its-own-ambient-modes) were tried, and are too incomplete to help.
