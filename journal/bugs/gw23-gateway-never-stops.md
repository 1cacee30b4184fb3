# GW23: a gateway whose alarms were failing could fail to stop

**Found by** the model that reviewed the gateway's code.

**How it showed.** A failing test's teardown waited for 28 minutes.

**Cause.** A task group that fails while it is cancelled raises the failure in place of the cancellation, and `_keep_running` then started the part again.

**Fix.** The loop ends if its task is being cancelled.

The first version of this fix caused a worse bug, which the model that ported the open bugs' tests found. On Python 3.11, a task group whose child fails leaves its own task marked as cancelled, so
after one failure the alarms, events or baselines never started again. Each part now runs in a task of its own. `test_a_part_starts_again_after_one_of_its_own_tasks_has_failed` shows it.

**Test.** `test_a_gateway_stops_although_a_part_fails_as_it_is_cancelled` in `tests/gateway/api/test_bounds.py`.

**Cost.** None.
