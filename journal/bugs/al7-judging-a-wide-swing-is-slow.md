# AL7: judging a wide swing held up the gateway

**Found by** the model that tested the fixes to the alarms.

**How it showed.** Since records list every area's claim, a record with three swings at 1,000 areas took about ten times as long
to judge as in 0.5.0. A gateway that starts reads 2,400 records before it sees the grid, so during a long swing it was blind for
minutes.

**Cause.** Every claim was made into a sighting, weighed, and counted over its windows, before the rules asked whether a confirmed
alarm already stood for it.

**Fix.** `gateway/alarms/claims.py` weighs a claim only when a rule asks for it. Claims that an alarm stands for, that are
shelved, or that are too faint for any band are passed over as they are. A confirmed notice's witnesses are counted only where
they can change its level, and only until enough agree.

**Test.** `tests/alarms/test_cost.py` counts the sightings that one such record makes.

**Cost.** No answer changes. The table gives milliseconds of one core for a record with three sustained swings in all of 1,000 areas,
over 30 records on a busy machine. The first figure is for judging it, and the second for decoding and reading it, as at a start.

| The swings | 0.5.0 | Before this fix | Now |
|---|---|---|---|
| 10 to 40 mHz | 15, 2.1 | 134, 73 | 2.9, 3.4 |
| 1 to 4 mHz | 15, 3.7 | 153, 63 | 5.9, 6.4 |
| 0.3 to 1 mHz | 0.9, 0.7 | 63, 61 | 6.9, 4.7 |
| 5 to 15 mHz, shelved | 14, 2.1 | 193, 65 | 17, 1.4 |

So reading 2,400 such records of large swings works out at 8 s, against 5 s in 0.5.0 and 175 s before. The records are still four
times as large as 0.5.0's, and a faint swing still costs more than it did there.
