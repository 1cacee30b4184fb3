# XG2: an alarm that rises as the ledger and the coordinators fail is not posted

**Found by** the model that tested the gateway's fixes.

**How it shows.** Two ledger members and all the coordinators were paused just after the record that raised an emergency. Both gateways showed it for the whole outage of 40 s, but the webhook got only `no_records`. When the cluster came back, the rise was posted under three ids. By the code, a lone gateway that is cut off at that moment does the same.

**Cause.** `Unrecorded.run` in `gateway/unrecorded.py` takes the rises that wait for the log only once a coordinator has sent an unrecorded window.

**Fix.** Such rises are posted once `no_records` is up, whether or not a coordinator is heard. It costs nothing.

**Test.** `test_xg2_*` in `tests/gateway/alarms/test_outage_edges.py`.
