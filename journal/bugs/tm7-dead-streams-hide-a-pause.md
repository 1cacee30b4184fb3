# TM7: streams that die as a machine is paused let it publish old estimates

**Found by** the second tester of the time and store fixes, a model. It gets past the fix of [TM3](tm3-paused-machine-sends-old-estimates.md).

**Promise.** A stale estimate is never published in a window's place (P3).

**Steps.** Run `up` with ten areas and a ringdown. Silence two streams, and stop both of the server's clocks and its processes for 20 s. After it resumed, the stream sent two new estimates that were 21 s old as `record`.
`latest` and `/healthz` gave 200, and `/v1/swings` said `well`, for over 5 s.

**Cause.** `VotedClock.compare` saw no dispute while more than f areas were timely, however many were early. A dead stream tells the time for 3 s more by the paused clock, and its last stamp looks timely.

**Fix.** For 7 s after more than f areas have become early, they dispute the time if they outnumber the timely areas whose streams have not fallen back. After that, dead streams tell no time, and any f + 1 timely ones settle it as before.
Within one area, a stream that has not moved since another jumped no longer speaks for it.

**Tests.** `test_streams_that_died_in_a_pause_do_not_hide_it` and the two after it in `tests/protocol/test_clocks.py`, and `tests/nodes/test_area_clock.py`.

**Rejected.** A dispute whenever more than f areas jump. Under ten areas f is 0, so one sensor's clock would blind the monitor. A lasting dispute by a majority would bring CO13 back.

**Cost.** If most areas' sensors jump ahead together, the monitor is blind for 7 s. If most streams died in the pause, it shows only with the next window's reports, up to 2.5 s later.
