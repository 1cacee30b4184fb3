# OT4: a cut-off gateway gave empty lists for the time that it had not read

**Found by** the model that tested the clients and outputs.

**How it showed.** Its trend, baselines and exclusions were empty, with 200 and nothing in `lacking`.

**Cause.** They compared only with the ledger's head at the gateway's start.

**Fix.** They ask `Feed.unread_after`, as [OT2](ot2-cut-off-gateway-counts-old-alarms.md) does. `/v1/trend` has gained `lacking`.

**Test.** `test_ot2_ot4_…` in `tests/gateway/test_not_known.py`.

**Cost.** Without current records, these routes can wait 1 s for the ledger.
