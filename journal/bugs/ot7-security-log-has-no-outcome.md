# OT7: the security log records actions that were refused

**Found by** the model that tested the clients and outputs.

**How it showed.** An acknowledgement that got 409 and a shelving that got 404 had the same entries as those that got 200.

**Cause.** `operator` in `gateway/api/access.py` logs before the handler runs, and `_refusal` in `gateway/api/app.py` adds an entry only for 401 and 403.

**Fix.** It is open. Log each such action's outcome too.

**Test.** `test_ot7_*` in `tests/known/test_access_security_log.py`.
