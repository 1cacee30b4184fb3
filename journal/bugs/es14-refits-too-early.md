# ES14: both refits of a window were spent before its late samples had come

**Found by** the tester of the estimates, a model. AD32 is the same bug.

**How it showed.** With every stream 9 s late, refits were written 3 and 5 s after a window's end. Its last 4 s were never fitted, and it stood at 7.8% across a second fault.

**Cause.** An area counted towards a refit as soon as the first of a window's missing samples came.

**Fix.** It counts only once its streams' stamps have reached the window's end (`Roster.closed` and `Roster.with_data`). Areas report that time since [LG2](lg2-wrong-clock-records-the-future.md).

**Test.** `test_a_refit_waits_until_the_late_streams_have_reached_the_windows_end` in `tests/protocol/test_late_streams.py`.

**Cost.** None. An area with both a prompt and a late stream goes by the prompt one, so its refits can still come before the late stream's last samples.
