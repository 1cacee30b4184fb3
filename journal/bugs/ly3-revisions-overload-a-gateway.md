# LY3: forty liars overloaded a gateway with revisions

**Found by** the model that tested lying areas.

**How it showed.** Words came up to 5.3 s after their windows, 42 of 97 windows were overdue, and a true swing had no alarm after 50 s.

**Cause.** For each version of a window, the tracker counted the last 90 s of every swing again, and joined every claim to its area's spells again.

**Fix.** A revision that leaves a swing as it was costs nothing. One that adds to an unconfirmed swing counts that window alone. Only new notices join the spells. Of two equal peaks the earlier stands, so the order of revisions does not matter.

**Test.** `tests/events/test_cost_of_revisions.py`. On the case's 481 records, the first change alone took the tracker from 79 s of processor time to 12.5 s, with 2,036 of 2,037 events the same. In the case, the gateway used 48% of its core in place of 87%, the worst word took 3.5 s, and the true alarm came after 22 s. Four windows were overdue there, while the leader, on busy cores, took up to 6 s.

**Cost.** `TRACKER_VERSION` is 10, so gateways work out their events again. The judge's own work on unconfirmed alarms is now most of what liars cost.
