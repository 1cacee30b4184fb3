# LI3: a swing that only the standbys heard was recorded as `quiet`

**Found by** the tester of lying areas, a model.

**How it showed.** Two honest areas lost their link to the leader alone, and reported a growing swing of 80 mHz to both standbys. Every record said `quiet` for 95 s.

**Cause.** Standbys never passed reports on. The only remedy was a failover, which needed more than f/2 such areas, and which liars could prevent.

**Fix.** The leader's heartbeat names the areas that it does not hear. A standby answers with those areas' reports that have a swing, for all the windows that it keeps (`PassedOn`).
They count as late reports, so they go into revisions. It sends them again every 10 s, and to each new leader.

**Test.** `test_a_swing_that_only_the_standbys_hear_is_in_every_window` in `tests/protocol/test_liars_and_leaders.py`.

**Rejected.** Passing on every report with a swing. In a ringdown that is every report, twice over, between sites.

**Cost.** Version 1 of such a window still lists the area as silent, and lacks its swing. The swing follows at the window's first turn, 0.9 s after its end. `Beat` has a new
optional field. A leader of 0.5.0 names no areas, so it is sent nothing that it cannot read.
