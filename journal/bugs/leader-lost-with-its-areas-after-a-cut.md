# A leader that was lost with its areas, within a minute of a cut, cost one or two windows

**Found by** a tester who read the [new rule for the minute after a cut](../who-waits-for-whom.md#the-lead-after-a-cut). No release had the bug.

**How it showed.** Three machines each ran every service and four of twelve areas. Each follower was paused for 3 s, and the leader's machine was then paused or killed.
The next record came 4.7 to 4.8 s after its window's end, as `missed_deadline`, and in one run so did the one after it. That breaks promise 21.

**Cause.** A follower that had been cut off, and lacked more than f areas, was to wait until 2 s after the window's end. At that very time, it stops counting from the areas' reports and counts from those 2 s.
It then gives the leader as long again, and one more second, which makes 4.65 s. So each wait that reached 2 s became one of 4.65 s.

**Fix.** Once the follower has heard the leader again, the wait ends at 2 s if the leader has been silent for a second. A leader that is still cut off, and appends unheard, is spared as before.

| The first record after the leader's machine was | Paused | Killed |
|---|---|---|
| Before the new rule | 2.84 s | 0.41 s |
| With it | 4.80 s, missed | 4.74 s, missed |
| With the fix | 2.15 s | 2.37 s |

Each figure is one run of real processes on a busy machine. The protocol's simulation gives the same order.

**Test.** `test_a_leader_that_dies_with_over_f_areas_just_after_a_cut_costs_no_estimate` in `tests/protocol/test_after_a_cut.py`.
