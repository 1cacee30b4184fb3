# WA3: angles in `Rads` are dropped

**Found by** the tester of the clients and connectors, a model.

**How it showed.** No line had power, and a swing of 40 MW was `quiet`.

**Cause.** The unit was unknown.

**Fix.** `Rads` and `Degs` are units.

**Tests.** `test_wa3_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
