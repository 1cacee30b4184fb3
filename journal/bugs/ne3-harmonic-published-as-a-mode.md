# NE3: a severe ringdown's harmonic is certified as a mode

**Found by** the model that tested the three estimators.

**How it showed.** A swing of 100 mHz at 0.3 Hz, across a tie at 35°, also gave "0.59 Hz, 2.0 to 3.5%" and an alert of its own, on 20 of 20 seeds. The grid had no mode within 0.3 Hz of that.

**Cause.** The power across a line is the sine of its angle, so a wide swing drives the grid with its own square. That is a free decay at twice the pole, and it passed every check. Our simulator is linear, so it never showed one.

**Fix.** `certify/harmonics.py` recognises a pole at the sum of louder ones, and the survey neither publishes nor lists it. [The decision](../harmonics.md) has the limits and their cost.

**Test.** `tests/estimator/certify/test_harmonics.py`.
