# GW35: with few descriptors, silent connections still locked clients out

**Found by** the model that tested the gateway's second set of fixes.

**How it showed.** With a limit of 4,096 descriptors, 9,000 silent connections kept new clients out. This was left over from GW25.

**Cause.** Strangers were put out only at 8,192 connections, which that limit never reached.

**Fix.** The bound follows the limit, less a reserve for the ledger, the stores and files.

**Test.** `test_silent_connections_leave_descriptors_for_other_clients` in `tests/gateway/api/test_bounds.py`.

**Cost.** None.
