# OP38: an event could be given without one of its alarm's changes, just after damage was found

**Found by** the model that mended the alarms, from a test of OP29 that failed once under load.

**How it showed.** That was not shown on a running cluster.

**Cause.** The periodic check could set a damaged history aside after the copy of the alarms had been mended, and before it was read.

**Fix.** The answer is 503 if the file has been set aside in between.

**Test.** `test_op38_*` in `tests/gateway/history/test_damaged_history.py`.

**Cost.** None.
