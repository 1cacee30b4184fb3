# ES36: a calm grid in two decimals had swings

**Found by** a model that tested recordings, as a lead.

**How it showed.** A calm grid's frequencies were rounded to 10 mHz. Each time that it drifted across a step, the area reported an `oscillating` swing of up to 6 mHz, at any frequency. Steps of 5 mHz did so less often, and steps of 1 mHz never did in 35 runs.

**Cause.** Such a sensor rests for most of the time, so its ambient level is the least. It then flickers between two values for some seconds, which stands far above that level.

**Fix.** A sensor that rests in over half of its rows, and moves by steps of over 1.5 mHz, counts a swing only from 3/8 of its step (`signals._flickers_mhz`). On 20 new runs of 200 s in two decimals, 246 false swings became 25.

**The opposite fault** showed on the way. A true swing of 8 mHz went unnamed for a minute in 2 of 6 runs, with some windows `quiet`. Coarse sensors rest by turns, so each passed for one
that freezes, and a swing had to exceed its whole step. The swing that this hid was then learnt as the ambient level. Now one step is no leap where all sensors are as coarse, and nothing is learnt while a sensor's leaps hide something. All 6 runs name the swing.

**Tried.** Half of a step left 3 in 253 on other runs, but lost 29% of the windows that name a true swing of 5 mHz.

**Test.** `test_a_calm_grid_in_two_decimals_*` in `tests/estimator/detection/test_detection.py`. `test_es36_*` in `tests/known/test_admitted_estimates.py` has a run that remains.

**Cost.** In two decimals, a true swing of 5 mHz is named in 108 of 200 windows, for 119. From 6 mHz up, it is named at least as often as before.

**Open.** A faint mode right at a step makes the sensor flicker in time with it, which gives the very samples of a swing of 5 mHz there.

## In 0.7.0

**Fixed.** Swings of 0.1 and 9 mHz at a step give the same flicker, so the area [reports neither a swing nor `quiet`](../pace.md#flicker-es36). `test_es36_*` in `tests/signals/test_pace.py` shows both.
