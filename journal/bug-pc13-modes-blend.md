# PC13: a mode is published between two true ones

**Found by** the model that checked clients' requests against every promise.

**How it shows.** At 400 areas, 5 of 2,245 natural modes misled, such as 2.1% at 0.647 Hz between modes of 5.8% at 0.569 and 0.682 Hz. With 12 areas, `forced` certifies 4.4% and 5.1% at 0.50 Hz, between true modes at 0.446 and 0.617 Hz. On outside grids, about 5 readings in 100 are wrong (AD13, AD20).

**Cause.** It has not been traced. It is likely that a short span cannot separate close modes, and all areas share that error, so no vote shows it.

**Open.** No fix has been tried. The test shows the case of 12 areas, which comes 8 s after a forcing has stopped.

**Test.** `test_pc13_*` in `tests/known/test_console_events.py`, which is expected to fail.
