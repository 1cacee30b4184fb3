# CL21: `watch` had a gap if it lost its gateway before its first record

**Found by** the model that tested the clients and connectors.

**How it showed.** It called 11 windows overdue, and their records never came.

**Cause.** It had no position until its first record, so it reconnected as a new client.

**Fix.** Until it has a position, it names the first window that it is owed, and the gateway places it as for [PC10](pc10-stream-skips-windows.md). Saying for how long it had waited was tried first, and left [GW34](gw34-slow-first-connection.md).

**Test.** `test_follow_misses_no_record_if_it_loses_its_gateway_before_the_first` in `tests/gateway/test_current.py`.

**Cost.** The stream has one more parameter, `first_end`, which older gateways ignore.
