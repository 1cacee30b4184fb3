# OU9: `True` and `False` are taken for stations

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A column `locked` made a second area, and every window was `too_few_areas`.

**Cause.** Any column of words beside bare values was a tag.

**Fix.** True, false, yes and no name no station.

**Tests.** `test_ou9_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
