# GW55: an event's earlier id answers 404

**Found by** the model that tested the core, as a lead. The model that fixed it reproduced it on a gateway with a ledger in memory, through the API. It was not run on a whole cluster.

**How it showed.** An event was listed, and then got another id, because a revision or a few areas' first reports gave it an earlier start. Its first id then answered 404, if the event's frequency had ended up more than 0.05 Hz from the one in that id.

**Cause.** Nothing kept the earlier ids. `EventIndex.get` guessed the event from the time and frequency in the id, and a swing's frequency can wander.

**Fix.** The tracker says which ids each record has retired, and the index keeps them in the table `former_ids`. The guess stays for ids from another gateway, and for those that were retired before the upgrade. The events themselves are the same, so `TRACKER_VERSION` is too.

**Test.** `test_gw55_*` in `tests/gateway/api/test_events.py`.

**Cost.** One small row for each retired id. Those of unconfirmed swings are deleted after 30 days, as their events are.
