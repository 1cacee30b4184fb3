# SI8: as an outage of the ledger ends, a swing can be listed twice

**It is open.** It breaks promise 51 on the safe side: both alarms are true, and nothing is lost.

**Found by** seed 891014318 of [the simulation](../simulation.md), on commit 6d85bb8a.

**How it shows.** All machines were cut from one another for 86 s. Both gateways had an unrecorded emergency for a forced swing. The first records that filled the gap had only the one area beside their leader, and raised an alert under another id.
Both alarms were listed for under a second, until the other areas' reports raised the logged one to an emergency.

**Cause.** `Unrecorded.joined` hides an unrecorded alarm only behind a logged one that is at least as high. Hiding it sooner would lower the level that the operator sees.

**Not tried.** Listing the logged alarm alone, at the unrecorded one's level, would give one row. An acknowledgement of it would then be for a level that the log does not have.

**Test.** `tests/known/test_end_of_an_outage.py`.
