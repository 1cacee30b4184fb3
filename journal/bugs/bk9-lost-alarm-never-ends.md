# BK9: an alarm that a restore loses is never ended at the webhook

**Fixed** by [one book of alarms](../one-book.md). An alarm that nobody repeats expires at the receiver. The rest of this file describes the earlier design.

**Found by** the tester of backup and restore, a model.

**How it shows.** An emergency rises after the last backup, and is posted. The machines die and are restored. The receiver still has the emergency up while the grid is `well`.

**Cause.** The alarm is only in the lost part of the log, so no gateway knows its id.

**Fix.** As it starts, a gateway ends as `lapsed` each alarm that its own copy of the log has as up, and that the log does not know. The copy is now made every second, and not every five.

**What cannot be fixed.** With no gateway's disk left, nothing has the alarm's id. The manual tells the operator to clear it at the receiver. The copy can also lack the last moments before a machine died.

**Tests.** `test_bk9_*` in `tests/gateway/test_shared_alarms.py`, and for the rest in `tests/known/test_alarms_in_outages.py`.

**The first case still shows,** as the model that tested the fix found (YL2). The manual's restore moves every machine's `data` away, and with it the gateway's copy of the log that the fix needs.
