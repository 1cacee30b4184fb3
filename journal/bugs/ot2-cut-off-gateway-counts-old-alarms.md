# OT2: a cut-off gateway served its last counts of alarms

**Found by** the model that tested the clients and outputs.

**How it showed.** `swingwatch_alarms` counted an emergency 20 s after it had cleared, or none 20 s after one had risen.

**Cause.** Once a gateway had read the alarms, it was taken to know them for good.

**Fix.** `Feed.unread_after` says what a view may lack. One that is not current is whole only if the ledger confirms that it has no later window. Otherwise the metric counts only `no_records` and what the gateway judges from unrecorded windows, with no zeros.

**Test.** `test_ot2_ot4_…` in `tests/gateway/test_not_known.py`.

**Cost.** Without current records, `/metrics` can wait 1 s for the ledger.
