# TA4: moving a standby or several areas breaks the manual's loop

**Found by** the model that tested the operator's tools.

**How it showed.** After 90 s at the machine that got a standby, the wait said "1 areas have only just started". Moving eight areas broke the loop too, and up to three were `silent` in 4 windows of 10.

**Cause.** Both processes have one name and a good key until the coordinators have the new bundle. `admit` in `net/links.py` closes the older link at each redial, and each `Roster.link_up` starts the area's wait again.

**Fix.** It is open. Let the process with the newer settings keep the link, and excuse a moved node as for BK4.

**Test.** `test_ta4_*` in `tests/known/test_access_changes.py`.
