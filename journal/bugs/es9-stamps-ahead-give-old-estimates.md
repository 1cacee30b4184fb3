# ES9: sensors whose clocks were ahead got an old damping published as current

**Found by** the testers of the estimates and of the clients (CL4). Both are models. AD23 is the same bug.

**How it showed.** With PMU clocks 37 s ahead, as TAI is of UTC, a ringdown was published again 37 s after it happened: 8% for a true 1.5%. With all clocks ahead, records said
`quiet` during a swing.

**Cause.** An area used frames up to 15 minutes ahead unless another of its streams agreed with its clock. They waited in its buffer until the cluster's time reached their stamps.

**Fix.** `SampleBuffer.add` leaves out a frame that arrived more than 2 s before its stamp, so the area is silent. The rule is in the buffer, so an area that reloads its window and
`audit` leave out the same frames. If no more than f areas are in step, gateways say that the time is in doubt, and give both times.

**Test.** `tests/nodes/test_area_clock.py`, and the tests of wrong stamps in `tests/protocol/test_clocks.py`.

**Rejected.** Quarantining these frames. It may be the machine that is behind, and good frames would then be missing from the acknowledged ranges.

**Cost.** Sensors that are more than 2 s ahead give no estimates, where they gave old ones. Stamps that are up to 2 s ahead are still used, so a window can be that much older than it says.
