# OP26: gateways with different thresholds clear and raise in turn

**Found by** the model that tested the operator's tools.

**How it shows.** While a new threshold is rolled out, the gateways can clear and raise an alarm in turn.

**Cause.** Each gateway judges the one shared book by its own settings.

**Open.** No fix has been tried.

**Test.** `test_op26_*` in `tests/known/test_alarms.py`, which is expected to fail.
