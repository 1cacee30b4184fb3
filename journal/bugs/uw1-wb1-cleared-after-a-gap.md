# UW1=WB1: a gap or a restart gave a false all-clear

**Found by** a model that made trials as a reliability engineer would (UW1), and by the tester of the console (WB1).

**How it showed.** A plant forced the grid throughout, and the concentrator was away for 45 s. About 10 s after its return the emergency was `cleared`, and 10 s later a new one rose.

**Cause.** The hold of 30 s ran out in the gap. Areas that return can only call a swing `oscillating` for some seconds, and those windows counted as the grid without the swing.

**Fix.** `alarms/absence.py` now says when windows show that a swing has gone. Confirmed and unconfirmed alarms both use it, and so does easing. See [the design](../ending-on-evidence.md).

**Tests.** `test_uw1_*` and the seeded `test_one_swing_keeps_one_alarm_whatever_is_taken_away`, in `tests/alarms/test_evidence.py`.

**Cost.** After a gap, a swing under 0.5 Hz that has really ended clears after three of its cycles, and an island after 20 s, in place of 6 s.
