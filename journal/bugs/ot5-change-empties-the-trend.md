# OT5: after a change of settings, the trend and the modes were empty

**Found by** the model that tested the clients and outputs.

**How it showed.** `/v1/modes` answered 200 with no modes while the gateway read the last hour again.

**Cause.** The check went by the ledger's head at the process's start.

**Fix.** Both routes answer 503 while their view is not current and is behind the gateway's own records.

**Test.** `test_ot5_…` in `tests/gateway/test_not_known.py`.

**Cost.** They are refused for those moments.
