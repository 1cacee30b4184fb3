# OP3: `status --wait` called a cluster healthy that had no gateway

**Found by** the model that tested the operator's tools.

**How it showed.** With the default `api`, a bad change was rolled out to every gateway. After each machine, `status --wait` exited with 0.

**Cause.** A gateway that the operator could not ask counted as having no problem. That was also the only check that records were being written.

**Fix.** A gateway's heartbeat in the ledger now says what its `/healthz` says. For a gateway that it cannot ask, `status` must see a new heartbeat that says so, and a new window. A heartbeat's age was rejected as the test, because a gateway that died a moment ago has a young one.

**Test.** `tests/cluster/test_gateway_check.py`.

**Cost.** `status` takes up to 4.5 s longer on such a cluster. The heartbeat has one more field, which older gateways ignore.
