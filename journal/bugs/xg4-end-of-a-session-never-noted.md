# XG4: a sign-out is never noted if its gateway restarts before it reaches the ledger

**Now.** It is fixed. Each end leaves an empty file, which stays until the ledger has noted it. The test is in `tests/gateway/api/test_providers.py`. See [who is trusted](../trust.md). The rest of this file describes 0.8.0.

**Found by** the model that tested the gateway's fixes.

**How it shows.** An operator signed out during an outage of the ledger, and the gateway was restarted in it. The cluster recovered and ran on. The gateway then started on an earlier copy of its sessions, and that session shelved an area. By the code, `token revoke` beside a stopped gateway is not noted either.

**Cause.** `EndedSessions` in `gateway/ended_sessions.py` finds an end by comparing the file with `_seen`, which is only in memory.

**Fix.** It is open. Keep each end on the disk until the ledger has it.

**Test.** `test_xg4_*` in `tests/known/`.
