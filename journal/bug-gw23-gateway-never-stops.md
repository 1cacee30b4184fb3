# GW23: a gateway whose alarms were failing could fail to stop

**Found by** the model that reviewed the gateway's code.

**How it showed.** A failing test's teardown waited for 28 minutes.

**Cause.** A task group that fails while it is cancelled raises the failure in place of the cancellation, and `_keep_running` then started the part again.

**Fix.** The loop ends if its task is being cancelled.

**Test.** `test_a_gateway_stops_although_a_part_fails_as_it_is_cancelled` in `tests/gateway/test_bounds.py`.

**Cost.** None.
