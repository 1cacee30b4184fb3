# OU7: a map's unit has no effect

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** The row `* Active Power,MW` left the column unused.

**Cause.** The quantity was settled without the map's unit.

**Fix.** OU6's fix keeps the quantity. A heading that names none is read again with the map's unit.

**Tests.** `test_ou7_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
