# NR3: a gateway that starts with no quorum lets an emergency expire

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** It showed the emergency, but never posted it again, so it expired at the receiver while the swing went on.

**Cause.** Such a gateway shows the alarms of one member's copy of the log. The repeats looked only in the log that a quorum had confirmed, which was empty.

**Fix.** The repeats go by the same copy as the screens.

**Test.** `test_a_gateway_that_starts_without_a_quorum_repeats_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.
