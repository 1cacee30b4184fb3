# NC2: a terminal's acknowledged emergency grows, and calls nobody

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** It was acknowledged at 25 MW and grew to 150 MW, and no route was called.

**Cause.** A terminal's alarm escalated only to a higher level, and there is none above an emergency.

**Fix.** It also escalates once its size has lasted at four times the acknowledged one, which is the factor for other alarms.

**Test.** `test_an_acknowledged_emergency_that_grows_*` in `tests/gateway/alarms/test_limits.py`.
