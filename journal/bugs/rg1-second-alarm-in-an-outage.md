# RG1: an alarm that gets worse in an outage gets a second alarm

**Fixed** by [one book of alarms](../one-book.md). An escalation in an outage keeps its alarm's id. Gateways that hear different windows may still each raise an unrecorded alarm for a new swing, and the log has one. The rest of this file describes the earlier design.

**Found by** the model that checked clients' requests against every promise.

**How it showed.** An alert grew to an emergency while the ledger had no quorum. The console listed the swing twice, and the log later had an alarm for it from each gateway.

**Cause.** A gateway gives an escalation that it cannot log an id of its own, and listed that beside the logged alarm.

**Fix.** The alarm keeps its id if every other gateway is known to be cut off too, and so copies the change: see [WB10](wb10-emergency-logged-twice.md). That is so if a coordinator hears it say so, or if all coordinators are heard and none hears it.
A change that only a disk kept can be logged after the alarm has gone on. The log's own last word is then restated. The lists leave out a logged alarm while an unrecorded one stands for it.

**What cannot be fixed.** A gateway that misses both a coordinator and the other gateway cannot tell a dead machine from a partition. The other may have the ledger, and be posting that alarm's acknowledgement or end. One id would then give changes in no order, and silence would hide an emergency. So that case keeps its second id.

**Tests.** `test_rg1_*` in `tests/gateway/test_shared_alarms.py` and `test_unrecorded_swings.py`, and for the rest in `tests/known/test_alarms_in_outages.py`.
