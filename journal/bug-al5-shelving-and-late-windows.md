# AL5: shelving hides an earlier swing that comes in a revision

**Found by** the model that tested the fixes to the alarms.

**How it shows.** Shelving hides an earlier swing that comes in a revision, and renewing a shelving during an outage lifts it for that outage.

**Cause.** A finding is judged by the shelving at the newest window, and not at its own. A renewal replaces the time at which the shelving began, which has mattered since the fix of GW18.

**Open.** No fix has been tried.

**Test.** `test_al5_*` in `tests/known/test_alarms.py`, which is expected to fail.
