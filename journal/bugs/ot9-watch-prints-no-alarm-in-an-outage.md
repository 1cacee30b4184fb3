# OT9: `watch` printed no alarm while the ledger had no quorum

**Found by** the tester of the clients and outputs, a model.

**How it showed.** Both gateways had said `emergency` for 25 s, and `watch` printed only `OVERDUE`. Its warning came after 50 s.

**Cause.** It asked only routes that need the ledger, and counted failures as if each took a second.

**Fix.** After 5 s with no such answer, it adds the gateway's own alarms from `/v1/overview`. The warning goes by the clock.

**Test.** `test_ot9_*` in `tests/cli/test_terminal.py`.

**Cost.** One more request a second to each gateway during an outage.
