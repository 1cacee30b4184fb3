# VX5: full disk keeps a new token out

**Found by** the model that tested the second fixes.

**How it shows.** While a machine's disk is full, a bundle's new tokens do not work there.

**Cause.** Since BK1's fix, only a bundle's revocations take effect without a write.

**Fix.** It is open. That fix stays, as the bug that it ended was worse.

**Test.** `test_vx5_…` in `tests/known/test_rarer_forms.py`.
