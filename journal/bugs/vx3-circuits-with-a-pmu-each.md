# VX3: circuits with a PMU each

**Found by** the model that tested the second fixes.

**How it shows.** Without `lines`, if each parallel circuit has its own PMU, the source goes unnamed, or an area of transit is named.

**Cause.** UW12's fix adds up only one PMU's terminals.

**Fix.** It is open. That fix stays, as the bug that it ended was worse.

**Test.** `test_vx3_…` in `tests/known/test_rarer_forms.py`.
