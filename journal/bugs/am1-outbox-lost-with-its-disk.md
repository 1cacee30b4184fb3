# AM1: alarms that wait for the log are lost with their gateway's disk

**Fixed** by [one book of alarms](../one-book.md). The lost alarm expires at the receiver, and the records that fill the gap bring its swing and the outage into the log. The rest of this file describes the earlier design.

**Found by** the model that wrote [the outboxes](../one-id-one-body.md). It is what remains of CK5 and PC9.

**How it shows.** A gateway posts an unrecorded alarm, and loses its disk before the ledger is back. The receiver never hears that alarm's end, and the log never has it.
The swing itself is not lost: the records that fill the gap raise an alarm for it. The same happens to the `no_records` of a gateway that had also started during that outage, since it could reserve nothing.

The promise rig found another form. A gateway that starts during an outage does not know which alarms are up, so it raises a second for a swing. That one lapses when records return.

**Cause.** Only that disk and the receiver had the change, and only the ledger has the book.

**Fix.** Every coordinator keeps [the gateway's note](wb10-emergency-logged-twice.md), and the other gateway copies its swings' alarms to its own disk. The gateway's next process, or the other gateway, logs and ends them. A gateway that starts without the ledger learns from the notes which alarms are up.

**What is left.** If the coordinators restart too, or an hour passes, only another gateway's disk can have the change.

**Tests.** `test_am1_*` in `tests/gateway/test_shared_alarms.py`, and for what is left in `tests/known/test_alarms_in_outages.py`.
