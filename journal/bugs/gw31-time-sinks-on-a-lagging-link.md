# GW31: the time of `watch` sank on a link that lagged steadily

**Found by** the model that tested the gateway's second set of fixes.

**How it showed.** It lost 21 ms in 300 s with every clock right. The fix of GW27 caused this.

**Cause.** Each heartbeat lowered the time by an allowance for drift, and nothing restored it any more.

**Fix.** The allowance is deleted. A time that is too late makes heartbeats seem to lag, and the next round trip corrects it.

**Test.** `test_the_time_does_not_sink_on_a_link_that_lags_for_hours` in `tests/gateway/test_current.py`.

**Cost.** Real drift can leave a client up to half a second ahead.
