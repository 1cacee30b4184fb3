# JE35: a swing near half of a slow source's rate reads low

**Found by** a model that read the journal. The tester of the answers, a model too, reproduced it.

**How it showed.** At 10 rows a second, 25 mHz at 4.5 Hz read 16.8, so an emergency was an alert.

**Cause.** Slow swings are measured after resampling to 30 a second, whose filter has half its gain at half the source's rate.

**Fix.** The sizes are divided by that filter's gain. The swing now reads 25.1 mHz, and 2.5% of the voltage at 4.75 Hz reads 2.50.
So that no size is overstated, an area goes by its fastest source, and corrects nothing within 0.2 Hz of half the rate, where the swing's image adds to it.

**Test.** `test_je35_` in `tests/estimator/detection/test_steady_tones.py`.
