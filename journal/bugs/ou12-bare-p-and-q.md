# OU12: bare `P` and `Q` are left out

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** Columns headed `P`, `Q`, `POWR` or `VARS` with no unit are left out, and the warning mentions neither power nor a map.

**Cause.** Those words count only with a unit.

**Fix.** It is open. They could be refused as powers whose unit is unclear.

**Tests.** `test_ou12_` in `tests/known/test_inputs.py`.
