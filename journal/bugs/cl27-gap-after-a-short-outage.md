# CL27: `watch` had a gap if no gateway answered for its first 2 to 3.5 s

**Found by** the model that tested the clients and connectors, in its second run.

**How it showed.** One window was called overdue and never came, and the next got no word. This reopened CL21. The fix of GW34 caused this.

**Cause.** The first window that the client is owed was set when it first called one overdue, by whatever clock it had then.

**Fix.** It is worked out once, from the first heartbeat's time and the monotonic time since the start. If that window had ended when the stream began, the client asks again and names it. CL26 and CL27 share this fix.

**Test.** `test_follow_begins_with_its_first_window_if_no_gateway_answered_at_first` in `tests/gateway/test_current.py`.

**Cost.** One more connection after such a start.
