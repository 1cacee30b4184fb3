# WB10: after an outage, the log has one emergency twice

**Found by** the tester of the console, a model.

**How it showed.** The log had the emergency twice and out of order, and the event's peak was below its alarm's size.

**Cause.** Each gateway raises its own alarm during an outage, and logs it afterwards. The differing sizes were not traced.

**Fix.** Whoever hears of a swing hears a coordinator, so the coordinators pass on a note from each gateway, and keep it in memory for an hour. It has the outboxes, the alarms that are up and the shelving.
The gateways judge each window in turn, and copy each other's changes first. So the second raises only what the first has missed, and both log the same changes once. This also ends most of RG1, AM1 and WC4.
An unrecorded alarm that has cleared now stands for the records of its time, which used to raise a further, late one.
A change that a gap's record called for could also be told as unrecorded while it was being logged. A gateway now waits 4 s after a record before it judges apart.

**Weighed.** With one gateway as the speaker, one that has just restarted would delay every alarm. A link between gateways would need a new port in every firewall.

**Cost.** The status and its answer have new fields, which 0.7.0 ignores. A gateway waits up to 1.5 s for its turn. An unrecorded change's id ends with its gateway's name.

**What is left.** Gateways that hear no common coordinator cannot agree, and each raises its own, as RG1 says.

**Tests.** `test_wb10_*` and the seeded `test_one_swing_has_one_alarm_through_random_faults`, in `tests/gateway/test_shared_alarms.py`.
