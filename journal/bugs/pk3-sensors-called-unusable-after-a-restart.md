# PK3: after a restart, an area's sound sensors can be called unusable for 10 s

**Fixed.** An area judges its sensors again after every fit while none is usable.

**Found by** the model that tried the units under systemd, after about half of the restarts.

**How it showed.** `status --wait` succeeds, and then prints "The cluster is not healthy: no usable samples reach 4 of the areas". In the records of those seconds, the areas are no longer silent. No estimate is affected.

**Cause.** By the code, an area first judges its sensors after its first fit. If it then has only the frames that it has reloaded, they are all `absent`, and it keeps that verdict for `ASSESS_EVERY_S`.
A first guess, that the restart's gap counts against the sensors, was wrong: a buffer with such a gap has no ailing sensor.

**Test.** `test_sensors_are_usable_once_frames_follow_the_reloaded_ones` in `tests/nodes/test_sensors_after_a_restart.py`. Four restarts of a small cluster outside systemd did not show the fault before the fix, so this cause is likely but not proven.
