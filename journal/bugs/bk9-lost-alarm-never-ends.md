# BK9: an alarm that a restore loses is never ended at the webhook

**Found by** the tester of backup and restore, a model.

**How it shows.** An emergency rises after the last backup, and is posted. The machines die and are restored. The receiver still has the emergency up while the grid is `well`.

**Cause.** The alarm is only in the lost part of the log, so no gateway knows its id.

**Open.** No fix has been tried. A gateway that kept its disk could end the alarms that its own copy of the log has. With no disk left, only a post that says that the log has gone back could help, and a receiver would have to act on it. The manual now tells the operator to clear the receiver's alarms.

**Test.** `test_bk9_*` in `tests/known/test_alarms_in_outages.py`.
