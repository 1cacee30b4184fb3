# PC9: no_records is lost with its gateway's disk

**Found by** the model that checked clients' requests against every promise.

**How it showed.** A `no_records` alarm that is not yet in the ledger is lost with its gateway's disk. The webhook gets `raised`, the log never has the alarm, and no `cleared` follows.

**Cause.** `SilenceAlarm` keeps the only copy on that disk.

**Fix.** While all is well, a gateway with a webhook reserves the id of its next `no_records` in the alarm log, and keeps it on its disk. If it finds a
reservation that its disk does not know, it logs and posts `cleared` for that id. So the log has the alarm, and the receiver can close it.

If the gateway never comes back, another one logs and posts `lapsed` for its reserved id. It does so once it has itself listened in vain for 30 minutes, or for one if the gateway has been taken out of the cluster.

0.6.0 also kept copies on coordinators and stores, and held that no fix was possible for a gateway that reached none. That was wrong: [the reservation is enough](../alarm-delivery.md#no-copies-of-no_records) to log the rise too, and the copies are gone.

**Test.** `test_an_alarm_that_was_posted_outlives_its_gateways_disk`, `test_pc9_*` and `test_a_peer_ends_the_unlogged_alarm_*` in `tests/gateway/alarms/test_restarts.py`.
