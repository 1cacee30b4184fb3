# SS2: after a run with the clock ahead, an old estimate was served as current

**Found by** the stress test, a model.

**How it showed.** `up` ran with a clock an hour ahead, and was started again with the right one. `latest` gave the old estimate with 200, `/healthz` said 200, the stream
was silent, and no alarm rose.

**Cause.** The gateway took every window up to the last recorded one as answered, and checked only that a record was not too old.

**Fix.** `Deadlines` notices a last window that lies in the future. It then names each window overdue, and does not call that record current even when its time comes.
`Feed.doubt` gives the reason, with both times, to every interface. A record's `decided_at` no longer holds a gateway's clock ahead once coordinators say otherwise.
With real sensors the ledger no longer runs ahead at all ([LG2](lg2-wrong-clock-records-the-future.md)).

**Test.** `tests/gateway/test_wrong_clocks.py`.

**Cost.** None. Records cannot be taken back, so a ledger that has run ahead still gives no estimates until the time has caught up with it.
