# ES8: frozen samples gave a mode that did not exist, and then `quiet`

**Found by** the tester of the estimates, a model.

**How it showed.** A file repeated every sensor's last value from the middle of a ringdown on. One case published 14% at 0.90 Hz, where the grid had no mode. Another said `quiet` while a mode of 1% rang on.

**Cause.** Held values were found only with an angle, or beside a live sensor. An area whose sensors were all frozen still reported that it had seen nothing.

**Fix.** `mending._drop_held` takes a run of repeats as missing if the sensor's own earlier samples give it a chance of under one in 10^9. A sensor that has not moved in
28 s has measured nothing. With the fix of ES2, such an area has no vote and is silent. A source of under 10 values a second whose values are repeated to fill the rows is left out of the fit.

**Tried.** Judging by the share of repeats in the whole window alone dropped the peaks of a noiseless ringdown that had decayed to its last digits, and lost `ieee39_load`. So the last
second counts too. A sensor with steps of 10 mHz that flickered between two values, and then rested, made a false swing across the new gap. So a run must follow more than two values.

**Not mended.** A coarse sensor that freezes on a calm grid looks like one at rest, and is found only after 28 s. The jumps of the angle that AD19 names were not looked into.

**Test.** `tests/estimator/area/test_present.py`.

**Cost.** A noiseless simulation that is exactly level for a whole window now gets `too_few_areas` there, and not `quiet`.
