# WC3: `watch` that starts in an outage leaves out logged alarms

**Found by** the model that tested the clients and connectors.

**How it shows.** A forced swing of 72 mHz had a logged emergency, and the ledger lost its quorum. A `watch` that started then printed `no_records` and never the emergency, in 45 s. It warned once that no gateway gave the alarms, before it printed that alert.

**Cause.** `_poll_unlogged` in `cli/alarm_poll.py` keeps only a gateway's own and unrecorded alarms, as if it had seen the logged ones before. The gateway raises no unrecorded alarm for a swing that has a logged one.

**Fix.** Until it has read the log, `watch` also shows the logged alarms that the gateways list.

**Test.** `test_wc3_*` in `tests/gateway/alarms/test_outage_edges.py`.
