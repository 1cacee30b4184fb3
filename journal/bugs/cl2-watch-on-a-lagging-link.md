# CL2: `watch` gave old estimates as current on a lagging link

**Found by** the model that tested the clients and connectors.

**How it showed.** Behind a tunnel whose delay grew to 10 s, `watch` printed 21 estimates of that age as current, and no `OVERDUE`.

**Cause.** It took its time from heartbeats that had waited in the same queue as the records, and remembered only the last four.

**Fix.** In `gateway/stream_time.py`, a heartbeat can move the time only forward. A stream's first heartbeat is a round trip, which bounds the time on both sides. Within those bounds the client
keeps what it knew before. At first it takes its own clock if the round trip was quick, and otherwise the latest time possible. When heartbeats lag by half a second, it opens a second stream to measure again, so a gateway's corrected clock is followed too.
Reconnecting the main stream was rejected, as a link that is slow enough would then deliver nothing.

**Test.** The two tests on heartbeats in `tests/gateway/test_current.py`.

**Cost.** On a lagging link, one short connection every 2 s. A client whose own clock is wrong can run ahead by one round trip.
