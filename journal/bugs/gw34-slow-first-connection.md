# GW34: `watch` had a gap if its first connection was slow

**Found by** the model that tested the gateway's second set of fixes.

**How it showed.** With a first connection of 4.8 s, two or three windows were called overdue and never came. This was left over from CL21.

**Cause.** The client said how long it had waited only on a retry, and the request's own time in transit was lost.

**Fix.** It names the first window that it is owed. If it has called one overdue while a request was under way, it asks again.

**Test.** `test_follow_gets_what_it_called_overdue_while_its_first_request_was_held_up` in `tests/gateway/test_current.py`.

**Cost.** One more connection after such a start.
