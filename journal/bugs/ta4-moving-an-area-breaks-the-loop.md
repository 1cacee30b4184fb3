# TA4: moving a standby or several areas breaks the manual's loop

**Found by** the model that tested the operator's tools.

**How it showed.** After 90 s at the machine that got a standby, the wait said "1 areas have only just started". Moving eight areas broke the loop too, and up to three were `silent` in 4 windows of 10.

**Cause.** Both processes have one name and a good key until the coordinators have the new bundle. `admit` in `net/links.py` closes the older link at each redial, and each `Roster.link_up` starts the area's wait again.

**Fix.** At a coordinator, an area's link that is still heard is not displaced by one with another key. So the old process, which has the samples, speaks until it is stopped or its key is revoked, while the new one fills its window. Letting the newer one win would have silenced the area for that window. The wait does not ask the old process for the new version. The cost is that an area whose machine loses power just after a renewal can be turned away for up to 3 s.

**Test.** `test_ta4_*` in `tests/cluster/test_readiness.py`.
