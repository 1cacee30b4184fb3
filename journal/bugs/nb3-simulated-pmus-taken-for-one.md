# NB3: two simulated PMUs are taken for one

**Found by** a trial that split one simulated stream among several areas (`forced`, 10 areas, seed 1). `status` said that areas 4 and 5 read one PMU, although they read different ones.

**Cause.** A PMU is known by the noise in its angle, in steps of 0.0001 rad. By default the simulator adds no noise to an angle. The angles of `SIM 2.6` and `SIM 2.9` differ by at most 0.00002 rad, so they can have the same fingerprint. A real PMU has noise of its own. The warning changes no estimate.

**Open.** The simulator should give each angle its own noise. That changes every simulated run.

**Test.** `test_nb3_*` in `tests/known/test_simulated_angles.py`.
