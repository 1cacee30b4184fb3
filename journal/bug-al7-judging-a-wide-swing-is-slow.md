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

**Test.** `tests/gateway/test_alarm_cost.py` counts the sightings that one such record makes.

**Cost.** COST
