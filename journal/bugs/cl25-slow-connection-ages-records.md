# CL25: after a slow connection, `watch` called timely windows overdue

**Found by** the model that tested the clients and connectors, in its second run.

**How it showed.** On a link of 0.9 s each way, 20 of 22 windows were called overdue at an age of about 1 s, for good. A gateway that was paused as `watch` started did the same for 8 s. The fix of GW36 caused this.

**Cause.** The round trip that bounds the time included DNS, TCP and TLS, and every later one opened a connection again. The clock also kept a time that was too late for four more heartbeats.

**Fix.** A round trip is measured on a connection that a `HEAD` request has opened already, which also holds through a tunnel. Each corrected time replaces the last.

**Test.** `test_the_time_that_a_connection_takes_does_not_age_the_records` in `tests/gateway/test_current.py`.

**Cost.** One more request before the first stream, and before each later measurement. On that link, the two windows that close while it connects are still called overdue, 0.9 s early, and all 17 later estimates are current.
