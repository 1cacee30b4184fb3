# NC4: a later route is called for an emergency that has ended

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** An emergency rose during an outage of the ledger. It was then logged, acknowledged and cleared. When the duty route's minutes were up, it got the old unrecorded post.

**Cause.** That route went by the list of unrecorded changes, which has no end for an alarm that the log took over.

**Fix.** The time makes a route due only for an alarm that is listed as up, and that the log does not have as it stands.

**Test.** `test_a_later_route_is_not_called_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.
