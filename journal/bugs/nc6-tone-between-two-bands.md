# NC6: a tone on the edge between two limits trips neither

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** A load cycled by 150 MW at 0.2 Hz, where two bands met, and neither limit of 30 MW was passed for long enough.

**Cause.** A tone counted in the one band that held its centre, and noise moved that back and forth.

**Fix.** A tone counts in a band if it is within a tenth of a cycle in the span of it.

**Test.** `test_a_tone_on_the_edge_*` in `tests/gateway/alarms/test_limits.py`.
