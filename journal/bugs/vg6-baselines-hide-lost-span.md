# VG6: baselines hide a lost span

**Found by** the model that tested the fixes to the gateway.

**How it showed.** After a restore, `/v1/events` named the lost span, but `/v1/baselines`, `/v1/trend` and an area's exclusions had an empty `lacking`. It is what remains of BK8.

**Cause.** Only `EventIndex.lacking` adds `tracker.unrecorded`.

**Fix.** It is open. `Digest.lacking` and `_unread` should add it too.

**Test.** `test_vg6_*` in `tests/known/test_gateway_answers.py` is expected to fail.
