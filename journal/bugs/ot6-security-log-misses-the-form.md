# OT6: the security log misstates a shelving that is sent as a form

**Found by** the model that tested the clients and outputs.

**How it showed.** The log said 0.75 to 0.76 Hz for 60 s, while 0 to 99 Hz was shelved for 7 days. An honest client that sent a form was logged with no parameters.

**Cause.** `handle` in `gateway/api/routes.py` lets a form override the query, and `note` in `gateway/api/access.py` logs only the URL.

**Fix.** The handlers give the log the parameters that they act on.

**Test.** `test_ot6_*` in `tests/gateway/test_security_log.py`.
