# NJ30: terminals' limits are not judged without the ledger

**Found by** [the work on the desk](../desk.md). A swing over a terminal's limit raises no alarm while there is no ledger or no gateway, and nothing catches up.

**Cause.** The sizes travel only with an area's health, and their alarms are raised only through the log.

**Open.** Raise unrecorded alarms from them, and carry breaches as late reports.

**Test.** `test_nj30_*` in `tests/known/test_alarms_and_calls.py`.
