# RG1: an alarm that gets worse in an outage gets a second alarm

**Found by** the model that checked clients' requests against every promise.

**How it showed.** An alert grew to an emergency while the ledger had no quorum. The console listed the swing twice, and the log later had an alarm for it from each gateway.

**Cause.** A gateway gives an escalation that it cannot log an id of its own, and listed that beside the logged alarm.

**Partly fixed.** The lists, the console and the outputs now leave out a logged alarm while an unrecorded one, at least as high, stands for it.

**Still open.** The webhook and the log get the escalation under each gateway's own id, which lapses into the logged alarm when records return. WB10's emergency that is logged twice is the same.
Keeping the logged id was worked through, and not built. Two gateways would post changes of one alarm with no order between them, and one that was away would log its changes after the alarm had cleared. That breaks the promise that an alarm's changes come in order, and could leave an emergency up at the receiver for good.

**Tests.** `test_rg1_*` in `tests/gateway/test_unrecorded_swings.py`, and for the rest in `tests/known/test_alarms_in_outages.py`.
