# VS3: one PMU's hum and lost frames hide a sound PMU's swing

**Found by** the tester of the fixes of detection, a model. The fix of CT7 caused it.

**How it showed.** One PMU hummed by 60 mHz at 13 Hz and lost 3% of its samples. A swing of 9 mHz at 0.7 Hz in another PMU of that area raised no alarm in 3 of 4 runs.

**Cause.** The noise that lost frames make of a fast swing was reduced to one maximum for each quantity, and added to the ambient level of every signal.

**Fix.** It is added only to the signal that has it. `Readings.places` says which of the area's rows a stream's signals are, since names repeat, and a new configuration or file can change their order.

**Tests.** `test_vs3_` in `tests/estimator/detection/test_every_signal.py`.

**Cost.** Two lists of row numbers for each stream and window.
