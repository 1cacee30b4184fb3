# OT7: the security log records actions that were refused

**Found by** the model that tested the clients and outputs.

**How it showed.** An acknowledgement that got 409 and a shelving that got 404 had the same entries as those that got 200.

**Cause.** `operator` in `gateway/api/access.py` logs before the handler runs, and `_refusal` in `gateway/api/app.py` adds an entry only for 401 and 403.

**Fix.** An action that is refused is followed by `not done`. One that is cut short, or that the ledger does not answer, is followed by `perhaps not done`, since it may have landed. The first entry still comes first, so that a crash hides nothing.

**Test.** `test_ot7_*` in `tests/gateway/test_security_log.py`.
