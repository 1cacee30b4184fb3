# OP17: with the operator's own certificate, `status --wait` never passed

**Found by** the model that tested the operator's tools.

**How it showed.** It said that no gateway had a current record, although both were well.

**Cause.** It checked the certificate against the machine's address, and reported every TLS error as a lack of records.

**Fix.** Such gateways are checked by their heartbeats, as in [OP3](op3-status-skips-gateways.md). TLS errors and silence are named as such.

**Test.** `tests/cluster/test_gateway_check.py`.

**Cost.** As for OP3.
