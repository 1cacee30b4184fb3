# NI3: lost currents pass a limit

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** A current of exactly 0 in 3% of the frames raised an emergency of 35 MW.

**Cause.** The meter read raw power.

**Fix.** `believable_power` mends power at the stream's own rate, and both the detector and the meter use it. A line whose voltage is frozen now has no size, as it has no notices.

**Tests.** `tests/alarms/test_limits_on_streams.py`.
