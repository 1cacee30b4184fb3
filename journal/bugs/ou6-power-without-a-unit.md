# OU6: a power without a unit is dropped

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** `Ash Active Power` was left out with no warning, and its swing was `quiet`.

**Cause.** Its label was made `unused`, with no note.

**Fix.** It stays a power whose unit is unclear, so the file is refused with the line of a map that settles it. One in per unit is named in a warning.

**Tests.** `test_ou6_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** Such a file needs a map.
