# SG4: a run of small tap changes gets a warning

**Fixed** by [the odds](../swing-odds.md), whose training has such runs of steps. Neither that day nor the next 14 seeds have a warning. The test is `test_sg4_` in `tests/estimator/detection/test_steady_tones.py`.

The rest of this file is from before that.

**Found by** `bench detection --seed 31000`: two runs of taps in 24 hours, with a run, a capacitor or a fault every two minutes.

**How it shows.** A `sustained` or `growing` notice of about 2 Mvar, for a window or two. An alarm needs 10 Mvar.

**Cause.** Four taps of 0.3% came evenly, about 3 s apart. Under the sensor's noise, such a step is too small to be dropped as a jump. A staircase is a ramp plus a sawtooth, whose first harmonic is a step over π: 1.9 Mvar for these steps of 6.

**Tried.** `SWITCHING_STEPS` at 5.5 for 8 ends this case. On 16 new hours, the windows with a swing fell from 29 to 22, and neither had a warning.
But of 120 faint true swings in voltage or Mvar, 113 were named in time for 116, and 9 were `quiet` at times for 7. It also broke the cap on a window's arrays. A warning that raises no alarm is not worth that, so it was not kept.
With `--seed 52000`, 2 of 42,336 windows have a warning, and those were not traced.

**Test.** `test_sg4_*` in `tests/estimator/detection/test_steady_tones.py`.
