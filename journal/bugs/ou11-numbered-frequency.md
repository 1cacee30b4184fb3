# OU11: `F1` is not the frequency of `VM1`

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** The phasors were left out, and a swing of 16 MW was `quiet`.

**Cause.** `F1` was a station's whole name.

**Fix.** It belongs to `station 1` if another column does.

**Tests.** `test_ou11_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** Such stations have their names of 0.6.0 again.
