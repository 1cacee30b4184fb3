# LF9: the acknowledgement of a listed alarm got 404

**Found by** the tester of the ledger and of failover, a model.

**How it showed.** While the ledger took no writes, `no_records` was listed, but its acknowledgement was told that there was no such alarm.

**Cause.** The alarm was still in its outbox, where `acknowledge` did not look.

**Fix.** That outbox is logged first, which answers 503 if it cannot be.

**Test.** `test_lf9_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.

**Cost.** None was found.
