# AL28: one silent area keeps a second growth from being announced

**Found by** the model that tested the second set of fixes to the alarms.

**How it showed.** Four areas' growing swing stopped, and one of them lost its stream. After 16 s it grew again in the other three, and the alarm stayed acknowledged.

**Cause.** The fix of AL13 counted a window as calm only if none of the alarm's areas was silent. It also went by the few areas that the alarm names, and not by all witnesses.

**Fix.** A window is calm if more than f of the swing's last witnesses are heard and make no claim of it, or all but f and at least one. So f liars cannot stop the count, by silence or by claims.

**Tried or considered.** To allow any f silent areas would call a window calm in which the swing goes on in the f that are heard, and so ask for an acknowledgement whenever a link drops.

**Test.** `test_a_silent_area_does_not_hide_*` in `tests/alarms/test_growth.py`. AL13's test had a case that expected this bug, with one of two witnesses silent. It now has both silent, and the old case expects the escalation.

**Cost.** If all the honest witnesses are silent, a liar among the witnesses can fake a calm. That costs one more acknowledgement.
