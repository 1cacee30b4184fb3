# BK2: `status --wait` passes while areas are blind

**Found by** the models that tested changes, backup, restore and upgrade.

**How it showed.** The manual's loop carried a stream's mistyped port to every machine. Each step printed that no usable samples reached some areas, and exited with 0. At the end, every window was refused, and those areas' samples were lost.

**Cause.** `_unready` in `cluster/readiness.py` does not ask whether an area has samples. The count of blind areas is printed after the wait, and does not change the exit status.

**Fix.** It is open. Let the wait fail for a blind area, unless the operator excuses it by name.

**Test.** `test_bk2_*` in `tests/known/test_access_changes.py`.
