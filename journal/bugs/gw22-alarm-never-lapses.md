# GW22: an alarm never lapses while windows are missed

**Found by** the model that reviewed the gateway's code.

**How it showed.** An alarm never lapses while one window in ten is missed.

**Cause.** `Judge._end` wants 900 windows that saw the grid among 1,200 remembered records, of which 240 are ambient.

**Fix.** The judge forgets a record only while it still has 900 windows that saw the grid, up to 4,800 records in all.

**Test.** `test_an_alarm_lapses_although_one_window_in_ten_is_missed` in `tests/alarms/test_one_swing.py`.

**Cost.** It remembers up to four times as many records while windows are missed. If over three quarters are, no alarm lapses, and `blind` is up.
