# TM1: with one slow honest area, liars forced a failover in every window

**Found by** the model that fixed [LI5](li5-liars-force-failovers.md), while it looked for other ways to move the lead.

**How it showed.** In simulated time, the liars reported at once to the standbys and 1.5 s late to the leader, and one honest area reported after 0.55 s, as it does if a stream is
late. There were 29 failovers in 60 s. A new leader orders no refits, so late samples would never have been used.

**Cause.** The leader lacked f + 1 reports, and rightly waited. The standbys lacked one, and took the wait for a stall.

**Fix.** While the leader lacks between f + 1 and 2f reports, its heartbeat says so, and standbys count that as progress. If it lacks more, over f honest areas are late, and the standbys
either wait too or are truly better placed.

**Test.** `test_liars_that_keep_only_the_leader_waiting_cause_no_failover` in `tests/protocol/test_liars_and_leaders.py`.

**Cost.** When a leader is cut off from f + 1 to 2f areas, the first window is solved without them, and a standby takes over only in the next.
