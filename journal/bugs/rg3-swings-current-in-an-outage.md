# RG3: `/v1/swings` says that it is current in an outage

**Found by** the model that checked clients' requests against every promise.

**How it showed.** From 14 s into an outage of the ledger, `/v1/swings` had `current: true` while `/healthz` was 503. It stayed so when the coordinators were lost too.

**Cause.** `AlarmService.grid` in `gateway/alarms/service.py` builds the unrecorded `Grid` without `current`, whose default is true. Nothing ages that evidence either.

**Fix.** An unrecorded grid is never `current`, and its evidence counts only while a coordinator is heard.

**Test.** `test_rg3_*` in `tests/gateway/alarms/test_outage_edges.py`.
