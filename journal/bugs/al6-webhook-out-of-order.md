# AL6: a receiver that recovers gets raised after cleared

**Found by** the model that tested the fixes to the alarms.

**How it showed.** A receiver answered 500 to everything, and recovered between two requests. It got `cleared`, and then `raised`.

**Cause.** The fix of GW6 let a later change pass after three failures, with no evidence that the receiver was up.

**Fix.** A change passes only an event that is shown to be at fault (see AL1). If nothing can show that, it waits for five
minutes, unless an escalation is waiting. When a passed event is taken after all, the later change is sent again under a new id, so that the last
word is right. With the same id, as at first, a receiver that drops repeats was left with the older state.

**Tried or considered.** The case that is left is a trade-off that we chose, and order could be kept. A receiver that fails on one event and one that is about to recover give
the same answers until the later change is tried. So a sender of single events must give up one of three things there:

| Give up | What follows |
|---|---|
| Promptness | Nothing ever passes. Order is always kept, but one event that the receiver cannot read holds back its alarm's escalation for good. That was AL1. |
| The earlier event | It is dropped once a later change is taken. Order is kept, but a receiver that was only down loses `raised`. That was GW6. |
| Order | The later change may arrive first, and is sent again afterwards. Nothing is lost, and the last word is right. This is what we do. |

A probe that is no event only moves the question: a receiver may fail on probes and on one event. To carry the earlier event inside the later one would keep all three
for a receiver that reads it. But the event inside may break the receiver just as it did alone. To post the escalation under a new alarm id would keep each id's order, and make two alarms of one.
A model that tested the alarms checked this argument. It holds for single events under one id.

**The second fix** [carries the earlier event inside the later one](../alarm-delivery.md#the-webhook), and the probing is gone.

**Test.** `test_al6_*` in `tests/gateway/alarms/test_webhook.py`.
