# UW18: a passing tone eased a mode's emergency

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** A tone lay for a minute on a mode with a damping of 2.0%. When it ended, the emergency was `eased`, although no better damping had been measured.

**Cause.** Once the alarm had another kind, the damping held only the level that its last three readings would raise. Those are a ringdown's roughest.

**Fix.** It holds the level that its readings have raised since the last recovery, as after a shelving (UW7).

**Test.** `test_uw18_*` in `tests/alarms/test_evidence.py`.

**Cost.** None was found.
