# GW36: a slow clock was believed on a link that lagged from the start

**Found by** the model that tested the gateway's second set of fixes.

**How it showed.** `watch` gave 20 old estimates as current. This was left over from GW27.

**Cause.** The machine's clock was taken whenever it fitted the first round trip's bounds, however wide they were.

**Fix.** If they are over half a second apart, the latest possible time is taken.

**Test.** `test_a_slow_first_heartbeat_never_makes_the_time_too_early` in `tests/gateway/test_current.py`.

**Cost.** After a slow first connection, `watch` can call timely estimates late until its next round trips.
