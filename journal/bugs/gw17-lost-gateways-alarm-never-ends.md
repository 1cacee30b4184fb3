# GW17: a lost gateway's no_records never ends

**Found by** the model that reviewed the gateway's code.

**How it showed.** The `no_records` alarm of a gateway that is gone for good never ends.

**Cause.** Only that gateway's own `SilenceAlarm` ends it.

**Fix.** The other gateways end it as `lapsed` once its gateway's heartbeat is 30 minutes old, or one minute if that gateway is no longer configured. For a configured one they first listen for 10 s, since all
heartbeats are old after an outage of the ledger.

**Tried or considered.** The configuration alone would not do. While a gateway is added, the others do not know it yet.

**Test.** `test_the_alarm_of_a_gateway_that_has_left_*` and `test_a_gateway_that_is_heard_*` in `tests/gateway/alarms/test_restarts.py`.

**Cost.** Each gateway reads the heartbeats once more every 2 s.
