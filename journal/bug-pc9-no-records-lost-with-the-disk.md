# PC9: no_records is lost with its gateway's disk

**Found by** the model that checked clients' requests against every promise.

**How it showed.** A `no_records` alarm that is not yet in the ledger is lost with its gateway's disk. The webhook gets `raised`, the log never has the alarm, and no `cleared` follows.

**Cause.** `SilenceAlarm` keeps the only copy on that disk.

**Fix.** While all is well, a gateway with a webhook reserves the id of its next `no_records` in the alarm log, and keeps it on its disk. If it finds a
reservation that its disk does not know, it logs and posts `cleared` for that id. So the log has the alarm, and the receiver can close it.

If the gateway never comes back, another one logs and posts `lapsed` for its reserved id. It does so once it has itself listened in vain for 30 minutes, or for one if the gateway has been taken out of the cluster.

**Test.** `test_an_alarm_that_was_posted_outlives_its_gateways_disk` and `test_a_peer_ends_the_unlogged_alarm_*` in `tests/gateway/test_alarm_restarts.py`.

**Cost.** Each reservation is an entry of the log. A gateway that has lost its disk cannot know whether it raised the alarm, so it always posts `cleared`, which waits to be acknowledged. So does the `lapsed` for a gateway that is gone, whether or not it had raised anything.

**Open.** The `raised` event itself, with its time, is still lost with the disk. A run on a real cluster shows that: the alarm's id is in the log, and that event is not. The test is `test_pc9_*` in `tests/known/test_alarms.py`. There are two cases.

- The gateway reaches no other node. Then no copy can be made, unless it withholds the alarm from the webhook.
- Only the quorum is lost, and stores or other gateways can still be reached. They could keep a copy, so this case can be fixed. That has not been built or tried: it needs a new request to the stores, and a way to read the copies back and drop them.

An alarm that a gateway raises before it has ever reached the ledger has no reserved id, so nothing ends it if that disk is lost.
