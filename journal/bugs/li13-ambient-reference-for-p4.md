# LI13: the ambient reference is not a cluster whose liars are stopped

**Found by** the model that tested lying areas.

**How it showed.** With chosen votes, an ambient damping under attack was 1.08 points from that of a cluster whose liars were stopped.

**It is not a bug.** P4 compares with the estimator run on the honest areas' samples alone, with the hostile areas absent rather than silent. `docs/ambient.md` defines that run, and `analyze --without` makes it.
A liar that stops is one more attack: it holds its trace back, so its partner fits alone and casts another vote. P4 bounds each of the two attacks to a point from the reference, and so to two points from each other.
In the tester's own case, both are within a point of the reference.

The model that tested the second set of fixes to the alarms checked this, and agrees. The docs of 0.5.0 already defined that reference.

**Test.** `test_li13_*` in `tests/estimator/test_under_attack.py` has the tester's votes, and checks both runs against the reference.

**Cost.** None.
