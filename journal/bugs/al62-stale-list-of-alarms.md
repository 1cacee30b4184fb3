# AL62: a gateway that is behind shows an alarm, and does not say that it may lack another

**Found by** the promise rig's rule `alarm-hidden`, in 2 of 2,730 answers: see [the check of the redesigns](../check-of-the-redesigns.md).

**How it shows.** A gateway that had been back for 0.6 s gave the level of the one alarm that it knew, while the other gateway had a second.

**Cause.** An alarm's level comes before `blind` in `state`, so that an emergency keeps its colour through an outage. Nothing else in the answer said that the gateway had no current record.

**Fixed.** The answer now has `current`, and the headline says that the monitor cannot see the grid. The state keeps the level, so the rig's rule must read `current`.
The rig's other case was a gateway that had been cut off for 3 s. It cannot know that until its next record is overdue, which is P3's 4 s.

**Test.** `test_al62_*` in `tests/gateway/alarms/test_restarts.py`.
