# PC9: no_records is lost with its gateway's disk

**Found by** the model that checked clients' requests against every promise.

**How it showed.** A `no_records` alarm that is not yet in the ledger is lost with its gateway's disk. The webhook gets `raised`, the log never has the alarm, and no `cleared` follows.

**Cause.** `SilenceAlarm` keeps the only copy on that disk.

**Fix.** While all is well, a gateway with a webhook reserves the id of its next `no_records` in the alarm log, and keeps it on its disk. If it finds a
reservation that its disk does not know, it logs and posts `cleared` for that id. So the log has the alarm, and the receiver can close it.

**Tried or considered.** Gateways have no link to each other but the ledger, and one that is cut off may reach nothing but the webhook. So no copy of the alarm itself can be promised.

**Test.** `test_an_alarm_that_was_posted_outlives_its_gateways_disk` in `tests/gateway/test_alarm_restarts.py`.

**Cost.** Each reservation is an entry of the log. A gateway that has lost its disk cannot know whether it raised the alarm, so it always posts `cleared`, which waits to be acknowledged.

**Open.** The `raised` event itself, with its time, is still lost. A run on a real cluster shows that: the alarm's id is in the log, and that event is not. No fix is possible while the gateway is
cut off from every other node, unless it withholds the alarm. The test is `test_pc9_*` in `tests/known/test_alarms.py`. Nothing ends an alarm that was never logged if its gateway never comes back, or if it was raised before the gateway had ever reached the ledger.
