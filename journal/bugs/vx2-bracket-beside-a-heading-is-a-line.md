# VX2: bracket beside a heading is a line

**Found by** the model that tested the second fixes.

**How it shows.** A column such as `Ash MW (target)` beside `Ash MW` is read as a line, and can give a false swing.

**Cause.** OU1's fix takes any bracket after MW for a name, except a closed list of words.

**Fix.** It is open. That fix stays, as the bug that it ended was worse.

**Test.** `test_vx2_…` in `tests/known/test_rarer_forms.py`.
