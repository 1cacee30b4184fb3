# GW54: a gateway could ignore the signal to stop

**Found by** the model that mended the alarms, from a test whose teardown hung in 1 run of 48.

**How it showed.** The task that stores the baselines went on after it had been cancelled. A real gateway would have been killed after its supervisor's grace.

**Cause.** On Python 3.11, `asyncio.wait_for` swallows a cancellation that comes just as its read ends.

**Fix.** `asyncio.timeout` takes its place, here and in an area's wait for the time.

**Test.** `test_gw54_*` in `tests/gateway/history/test_baselines.py`.

**Cost.** None.
