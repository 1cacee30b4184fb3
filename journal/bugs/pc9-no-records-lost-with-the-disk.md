# PC9: no_records is lost with its gateway's disk

**Found by** the model that checked clients' requests against every promise.

**How it showed.** A `no_records` alarm that is not yet in the ledger is lost with its gateway's disk. The webhook gets `raised`, the log never has the alarm, and no `cleared` follows.

**Cause.** `SilenceAlarm` keeps the only copy on that disk.

**Fix.** While all is well, a gateway with a webhook reserves the id of its next `no_records` in the alarm log, and keeps it on its disk. If it finds a
reservation that its disk does not know, it logs and posts `cleared` for that id. So the log has the alarm, and the receiver can close it.

If the gateway never comes back, another one logs and posts `lapsed` for its reserved id. It does so once it has itself listened in vain for 30 minutes, or for one if the gateway has been taken out of the cluster.

The gateway also gives each event that waits to every coordinator and store that it reaches. They keep the copies on their disks (AL35), list them in their status, and drop one when a gateway says that the log has it.
A gateway logs its own copies as soon as it can, and another's after 20 s with records. That needs no reserved id, and no webhook.

**Test.** `tests/gateway/test_alarm_copies.py` and `tests/archive/test_kept_alarms.py`. `test_an_alarm_that_was_posted_outlives_its_gateways_disk` and `test_a_peer_ends_the_unlogged_alarm_*` in `tests/gateway/test_alarm_restarts.py`.

**Measured.** Under `up --areas 4`, every coordinator and ledger member was paused until a gateway showed `no_records`. Half a second later, both gateways were killed and their folders removed. With copies on the coordinators alone, the log stayed empty.
With copies on the stores too, it got `raised` and `cleared` for both gateways, and the stores then dropped their copies. Each was run once.

**Cost.** Gateways now send one kind of message to coordinators and stores, and only to those whose status says that they take it. A store syncs one small file when its copies change. Each reservation is an entry of the log. A gateway that has lost its disk cannot know whether it raised the alarm, so it always posts `cleared`, which waits to be acknowledged. So does the `lapsed` for a gateway that is gone, whether or not it had raised anything.

**No fix is possible for the rest.** If the gateway reaches no other node before its disk is lost, the only copies of `raised` are on that disk and at the webhook's receiver. Nothing in the cluster has been told when it rose.
The gateway could hold the alarm back until it has made a copy, but a gateway that is cut off is the very case that the alarm is for. The log then gets the alarm's end, under the id that the receiver knows.
`test_pc9_*` in `tests/known/test_alarms.py` shows that case. A gateway that reaches only ledger members without a quorum, or areas, is in it too: the former take no write, and it has no link to the latter.
