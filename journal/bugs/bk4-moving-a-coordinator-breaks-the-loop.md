# BK4: moving a coordinator breaks the manual's loop

**Found by** the models that tested changes, backup, restore and upgrade.

**How it showed.** After 90 s, `status --wait` failed with "coordinator-1 does not answer", although that node ran.

**Cause.** A coordinator sends no status until it knows the time, and all who could tell it still dial its old address. It keeps its name, so `_known_to_all` in `cluster/readiness.py` does not excuse it as new.

**Fix.** It is open. Count a moved node as added in that version.

**Test.** `test_bk4_*` in `tests/known/test_access_changes.py`.
