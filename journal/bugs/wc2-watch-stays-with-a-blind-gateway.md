# WC2: in an outage, `watch` stays with a gateway that is cut off

**Found by** the model that tested the clients and connectors.

**How it shows.** One gateway was cut off from the cluster, and the ledger then lost its quorum. The other raised an unrecorded emergency. A `watch` of that gateway alone printed it. A `watch` of both printed only the first's `no_records`, for the 30 s that we waited, and gave no warning.

**Cause.** `_takes_turn` in `cli/alarm_poll.py` stays with one gateway while it answers. That suits logged alarms, which all share. In `_poll_unlogged` each gateway has its own, and a blind one's `no_records` counts as an answer. It is a gap in the fix of OT9.

**Fix.** In an outage, `watch` shows the alarms of every gateway, each in its newest state. The cost is a line for each gateway's alarm of one swing.

**Test.** `test_wc2_*` in `tests/gateway/alarms/test_outage_edges.py`.
