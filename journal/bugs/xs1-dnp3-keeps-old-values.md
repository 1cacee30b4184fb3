# XS1: a DNP3 master keeps old values as valid

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** The points turned invalid between the two fragments of a first poll. Ten seconds into that outage, a master that polled for events twice a second still had `ALARM_LEVEL` 0 as valid.

**Cause.** `gateway/outputs/dnp3.py` refreshes the points before every input, even a confirmation. py1815 encodes the static data once, but picks events afresh for each fragment, so the old value follows the new one.

**Fix.** The static blocks that wait are encoded again before each fragment, so every fragment has the values of its own moment. That overrides one private method of py1815, whose release is pinned. Holding the events back instead would still have sent an old value as valid.

**Test.** `test_xs1_*` in `tests/gateway/outputs/test_dnp3_masters.py`.
