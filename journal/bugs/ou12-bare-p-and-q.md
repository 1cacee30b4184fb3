# OU12: bare `P` and `Q` are left out

**It stays open, as the unit cannot be known.** Such a column now also counts as unwatched in the records. The rest of this page is its history.

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** Columns headed `P`, `Q`, `POWR` or `VARS` with no unit are left out, and the warning mentions neither power nor a map.

**Cause.** Those words count only with a unit.

**Fix.** It is partly fixed: the column is still unwatched, so the first case still fails. The warning says that the column may be a power, and that a map can give its quantity and unit. It cannot be read without that, as it may be in MW, in watts or per unit.

**Rejected.** A refusal would stop files whose frequencies 0.7.0 read.

**Tests.** `test_ou12_` in `tests/phasor/readers/test_brackets.py`, and for the open part in `tests/known/test_inputs.py`.
