# WC1: an alarm that rises as the ledger fails is not posted

**Found by** the model that tested the clients and connectors.

**How it shows.** Two of three ledger members were paused just after the record that raised an emergency. Both gateways said `emergency` in `/v1/swings` for the whole outage of 60 s, and the swing of 70 mHz went on. The webhook got `no_records` but no emergency, not even an unrecorded one, until 62 s later. `watch` printed none either. With the pause 3 s later, both had it at once. The moment lasts as long as a write to the alarm log, so slow disks should widen it.

**Cause.** The change waits in `Ahead`, and the webhook reads only the log and the outboxes. `_judge_apart` in `gateway/alarms/service.py` starts from `ahead.book`, which has the change. So `Unrecorded` takes the alarm for one that was logged before, and leaves it as it is.

**Fix.** When a gateway begins to judge unrecorded windows, it first posts the rises that still wait for the log, as unrecorded alarms. Judging from the log's book instead would have lost a rise that rests on a damping. The cost is that such an alarm is later logged under two ids, as in RG1.

**Test.** `test_wc1_*` in `tests/gateway/alarms/test_outage_edges.py`.
