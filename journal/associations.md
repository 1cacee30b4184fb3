# What a damping goes with

## The problem

The advice for any poorly damped mode was to cut the transfer. In a trial, a mode fell to 2.5% as one plant's output rose, and nothing pointed to that plant.
Plain correlation put it 13th of 24 after three hours. Worse, correlation always finds something: with no cause at all, it named a signal at the 5% level, after Bonferroni's rule, in 600 of 600 simulated histories.

## What real estimates are like

A generator that shares no code with swingwatch wrote recordings of five plants, and a study estimated their modes. One mode's damping follows one plant's output, and three stay at 8%.
Over the first 14 hours, the ten-minute medians had errors of 0.4 to 0.6 points. Errors 10, 20, 30 and 40 minutes apart were correlated by about 0.75, 0.5, 0.35 and 0.25. The estimates lagged by about 20 minutes.

The two generators of `bench/histories.py` were then set to a lag of 20 minutes. Their errors are 0.7 and about 0.8 points, and those of neighbouring periods are correlated by 0.76 and 0.8.
The first guess had been errors of 1.2 points and a lag of 12 minutes. Both were wrong, and the lag mattered.

## What each term gains

This is on seeds 0 to 29, with 60 signals and 30 days. Each cell counts grids out of 30, for the generators `meshed` and `dispatched`. One term is taken out at a time, from the model with one lag.

| Model | The cause is first | And its slope is in the interval | With no cause, one is named |
|---|---|---|---|
| With one lag, of 30 minutes | 30, 30 | 24, 30 | 0, 0 |
| Without the daily cycle | 30, 25 | 15, 3 | 22, 30 |
| Without the wander | 30, 24 | 22, 15 | 25, 30 |
| Without the overlap | 30, 30 | 24, 30 | 0, 1 |
| Without the lag | 30, 30 | 15, 10 | 0, 0 |
| With 1% for each signal, and no Bonferroni's rule | 30, 30 | 24, 30 | 13, 6 |
| **With a second lag, of 90 minutes** (`meshed` only) | 30 | 28 | 0 |

The overlap gains little that shows, since hourly means and the wander absorb most of it. It stays because real estimates have it, and it costs one diagonal. Newey and West's error was not measured by itself.
An estimate forgets with a long tail, so one lag left the slope too small for a month's narrow interval. The second lag is used for the slope, and not for the test.

[The manual](../docs/accuracy.md#what-the-damping-goes-with) has the figures on fresh seeds. On those, plain correlation put the cause first in 99 and 79 grids of 100 after a month, and in 56 and 43 after two days.
So it guesses right more often on a short history, but it cannot say when it is guessing.

## From recordings to the answer

The study above went on for 36 hours. The planted slope was −1 point for each 100 MW, and that plant's output wandered at random with a memory of four hours. This is one run, with only five signals, and its first 14 hours had set the generators' lag.

| Hours | The mode that follows the plant | The three others |
|---|---|---|
| 12 | Not enough history | Not enough history |
| 24 | That plant, −1.37 (−2.09 to −0.66) | The same |
| 36 | That plant, −1.04 (−1.27 to −0.82) | The same |

Over all 36 hours, the errors were 0.43 to 0.56 points, with correlations of about 0.8, 0.6, 0.45 and 0.35. The estimates moved by 1.04 points for each true point.
That gain is the estimator's, and the slope's interval does not allow for it. With a month's narrow interval, a gain of a few percent could put the true slope just outside.

## Other choices

| Choice | Why |
|---|---|
| The test uses the noise that the damping has with no signal | One fit of the noise serves all signals, and a signal cannot flatter itself by explaining the wander away. The slope then gets a fit of its own. |
| Only the 24 most promising signals get a whole fit | All are screened by one matrix product. Bonferroni's rule still counts them all. |
| Ansley's banded form, on scipy | It is exact across gaps, which a filter of fixed lags is not, and it whitens thousands of signals in one call. A test checks it against the full covariance. |
| The MW come from the looks that a gateway already takes | Nothing is added to an area, to a record, or to the way between them. |
| SCADA is a folder of files | An upload would need a route that writes, and a copy in the ledger. Any historian can write a file each day. |
| The ranking covers 30 days, and baselines a year | A year of 30,000 terminals would take 7 GB. The modes' ten-minute readings were already kept for ever, beside the paths' flows. |
| An alarm's text does not name it | The text is in the ledger, and must be the same from every gateway. A liar could also steer it. The console adds the sentence beside the advice. |

## Not done

- The terminals' means are not sealed in the stores or backed up, as the paths' flows are.
- A second cause is listed only if it shows by itself. Fitting it beside the first would also clear the lines that merely carry the first one's power.
