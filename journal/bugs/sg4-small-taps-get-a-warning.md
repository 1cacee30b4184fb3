# SG4: a run of small tap changes gets a warning

**Found by** `bench detection --seed 31000`: two runs of taps in 24 hours, with a run, a capacitor or a fault every two minutes.

**How it shows.** A `sustained` or `growing` notice of about 2 Mvar, for a window or two. An alarm needs 10 Mvar.

**Cause.** Four taps of 0.3% came evenly, about 3 s apart. Under the sensor's noise, such a step is too small to be dropped as a jump. A staircase is a ramp plus a sawtooth, whose first harmonic is a step over π: 1.9 Mvar for these steps of 6.

**Untried.** A lower `SWITCHING_STEPS` would drop smaller steps. With `--seed 52000`, 2 of 42,336 windows have a warning, and those were not traced.

**Test.** `test_sg4_*` in `tests/known/test_swings.py`.
