# TM21: the terminal showed a run of missed windows as one

**Found by** the model that tested the second set of fixes to coordination and operation.

**How it showed.** After a stop of two weeks, one ordinary line stood for 604,503 windows. The fix of LG9 caused this.

**Cause.** Nothing that prints a record read `missed_from`.

**Fix.** The line gives the date and time at which the run began.

**Test.** `test_tm21_*` in `tests/cli/test_terminal.py`.

**Cost.** None.
