# CO11: an area on a link with a long round trip never caught up

**Found by** the model that tested the core, in the fix of [CO4](co4-slow-uplink-never-catches-up.md). No release had it.

**How it showed.** At a round trip of 0.6 s, a large area's backlog of a minute did not move.

**Cause.** A link counted as busy while any batch was in flight, so it carried one for each round trip, and new ones went first.

**Fix.** Only bytes that TCP has not yet sent count, so its own window sets the pace.

**Test.** `test_bytes_in_flight_on_a_long_link_hold_up_no_batch` in `tests/archive/test_slow_links.py`. On separate processes, the same areas caught up within 15 s.

**Cost.** While it catches up, an area can fill a slow link's queue as any TCP sender does. That was not tried with a queue of over 0.1 s.
