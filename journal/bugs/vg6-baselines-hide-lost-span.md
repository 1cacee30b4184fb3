# VG6: baselines hide a lost span

**Found by** the model that tested the fixes to the gateway.

**How it showed.** After a restore, `/v1/events` named the lost span, but `/v1/baselines`, `/v1/trend` and an area's exclusions had an empty `lacking`. It is what remains of BK8.

**Cause.** Only `EventIndex.lacking` adds `tracker.unrecorded`.

**Fix.** `Gateway.with_unrecorded` adds those spans for all three routes. Adding them in `Digest.lacking` would have made the CSV answer 503 for a month, and stopped the survey of the periods at their edges. It costs nothing measurable.

**Test.** `test_vg6_*` in `tests/gateway/test_not_known.py`.
