# PC37: an area whose inward links lagged ran a slow clock, and dropped its samples

**Found by** a model that tested the core, with a fault that delays one direction of a link.

**How it showed.** A proxy held up what the coordinators sent to one area of ten by 4.2 s. A forced swing began there 75 s later, and no window had that area's notice of it. With the fix, 17 did.
A swing that no other area sees then raises no alarm.

**Cause.** A told time is too early by its transit. The area kept the highest of the last six, so a lag that lasted a minute became its clock's error. Its samples then seemed over 2 s early,
and the fix of [ES9](es9-stamps-ahead-give-old-estimates.md) kept them out.

**Fix.** Each report carries the area's monotonic clock. From that the coordinator works out the latest that the area's time can be, and sends it with the time. `RoundTrips` in `protocol/clock.py` lowers a time
only as far as that bound. On a new link, the coordinator tells the time again after the first report.

**Rejected.** Taking the middle of the bounds, which is wrong by half of a one-way lag. Always taking the latest, which would make an area whose outward links lag close its windows before their samples come.

**Tests.** `test_pc37_*` in `tests/protocol/test_clocks.py`.

**Cost.** Nine bytes more in each report and each told time, and one more message on each new link. Its first form caused [PC51](pc51-lag-lets-a-fast-machine-in.md).

**What is left.** The first time on a link has no bound, so an area that starts during a lag is slow until its first report has been answered. If its machine is also slow, by less than the lag, it believes
that machine: a right clock with a lag each way looks the same. Coordinators of 0.5.0 give no bound.

A coordinator whose inward links all lag still takes a slow time. In the simulated cluster, with lags of 0.8, 3 and 8 s, the other two and the area that was looked at stayed right, and all five windows that were checked had timely estimates.
