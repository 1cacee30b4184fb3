# A revision ended the alarm of an earlier swing

**Found by** reading the code, while [late windows](../late-windows.md) were redesigned.

**How it showed.** If the record that listed an earlier swing was revised, the swing's alarm cleared at once, and not after two minutes.

**Cause.** The revision replaced the first version's findings, and entries are read only in a first version.

**Fix.** A revision keeps them.

**Test.** `test_a_revision_of_the_record_that_lists_a_swing_leaves_its_alarm_up` in `tests/gateway/alarms/test_late_liars.py`.
