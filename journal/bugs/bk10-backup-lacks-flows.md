# BK10: a backup lacks the newest flows

**Found by** the model that tested backup and restore.

**How it showed.** `backup` lacks up to seven hours of the newest flows. They are lost after `--held-only`, or if the restore comes a day later.

**Cause.** Flows are sealed six hours at a time, and a restored gateway looks back by the calendar.

**Fix.** It is open. The backup could ask a gateway for them.

**Test.** `test_bk10_*` in `tests/known/test_samples.py` is expected to fail.
