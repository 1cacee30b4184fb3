# CO20: starved coordinators deposed one another in most windows

**Found by** the third model that tested the core, as a lead.

**How it showed.** On starved cores and with no fault, one run had 114 epochs and 66 `missed_deadline`.

**Cause.** A starved leader is silent for over 0.35 s now and then, and its appends are slow. Nearly all of the logged claims came more than 3 s after the window's end, when only a refusal was left to write.
Each fenced the leader's append, and the new leader, as starved as the old, had to prepare the record again. That took the time of the next window, which was then late too.

**Fix.** If the lead has changed twice within a minute, a takeover that would come over 2.7 s after the window's end waits 2 s longer, unless the leader has lost the ledger (CO31). A takeover that can still save an estimate is as quick as before, and so is
one from a leader that closed its link. A silent leader gets only 1 s while a refusal can still meet the deadline.

**Measured.** Two clusters of `up --areas 12` ran at the same time on one core, beside 12 to 16 busy loops, so that both had the same shortage. Compare only within a row, as other load on the machine varied.

| What was compared with the old code | Windows | Epochs, old and new | `missed_deadline` | Estimates |
|---|---|---|---|---|
| No takeovers at all, as a bound | 51 | 48, 1 | 44, 22 | 2, 11 |
| Always 2 s longer. It would let a dead leader's refusal miss the deadline. | 52 | 48, 6 | 51, 32 | 0, 5 |
| Never more than 1 s of silence. Leaders that were behind were still deposed. | 46 | 43, 10 | 32, 32 | 5, 5 |
| **The fix**, on a new seed | 57, 56 | 53, 4 | 42, 29 | 8, 13 |
| **The fix**, on another core | 57 | 54, 4 | 43, 28 | 9, 10 |

In the last two rows, the longest delay of a record fell from 8.0 to 4.7 s, and from 6.4 to 5.5 s. Most of the windows that were saved became refusals with a truer reason, such as `overloaded`.
0.5.0 has the fault too, but less: beside the old code it had 6 epochs to 15, and 6 `missed_deadline` to 13, in one run of 22 windows. Why it did better was not traced.

A standby cannot tell the shortage from its own lateness: its beats were typically only 10 to 40 ms late when it claimed. That rule was therefore not built.

**Test.** `test_takeovers_that_come_too_late_to_help_are_not_repeated` in `tests/protocol/test_overload.py`. The two tests after it show that real failovers keep their times meanwhile.

**Cost.** This applies only within a minute of two changes of leader, of which a coordinator's own start counts as one, and only to a window that is already 2.7 s old. A leader that then falls silent is replaced after 1 s in place of 0.35 s.
One that still beats but cannot append, or that falls silent after 3 s, is replaced 2 s later than before. Clients are then told `overdue` before the refusal comes, and the next window may be refused too.
In the simulation, `bench failover --storm --seeds 20 --first-seed 1000` gave 447 estimates before and 448 after, with the same worst delay of 3.02 s and no violation.
