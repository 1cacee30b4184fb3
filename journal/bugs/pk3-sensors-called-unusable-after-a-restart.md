# PK3: after a restart, an area's sound sensors can be called unusable for 10 s

**It is fixed.** An area judges its sensors again after every fit while none is usable. `tests/cluster/test_sensors_after_a_restart.py` shows it. The rest of this page is its history.

**Found by** the model that tried the units under systemd, after about half of the restarts.

**How it shows.** `status --wait` succeeds, and then prints "The cluster is not healthy: no usable samples reach 4 of the areas". In the records of those seconds, the areas are no longer silent. No estimate is affected.

**Cause.** By the code, an area first judges its sensors after its first fit. If it then has only the frames that it has reloaded, they are all `absent`, and it keeps that verdict for `ASSESS_EVERY_S`.
A first guess, that the restart's gap counts against the sensors, was wrong: a buffer with such a gap has no ailing sensor.

**Open.** It was traced after the release's source was closed. Judging again after every fit while no sensor is usable should end it.

**Test.** `tests/known/test_status_after_a_restart.py` shows the kept verdict. Four restarts of a small cluster outside systemd did not show the fault, so this cause is likely but not proven.
