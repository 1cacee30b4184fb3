# LF1: after the ledger had lost records, no swing raised an alarm

**Found by** the tester of the ledger and of failover, a model.

**How it showed.** A gateway ran through `ledger recover` or `ledger found`, and was restarted afterwards. The records then had a confirmed swing of 80 mHz, while `/v1/swings` said `well` and `current`, and `/healthz` was 200.

**Cause.** That gateway logged its waiting `no_records` as soon as etcd answered, with the lost ledger's entry number and `judged_sequence`. Sequences are used again after a loss, so every gateway skipped the new records as already judged.

**Fix.** There are three parts.

- The ledger takes entry N of the alarm log only if it has entry N - 1, in the same transaction. A gateway that knows lost entries gets `BrokenChain`, and reads the log afresh.
- Before it skips a record on the word of a note that is ahead of its own records, a gateway asks for the ledger's head. A note beyond the head is of a lost record, and is set back to the last record that the loss kept. That also mends a log that 0.7.0 has spoilt, and covers a loss that took records but no entry of the log.
- `/healthz` is 503 once records have waited 6 s for the judge, whatever the cause. A judge that is reading the past after a start counts as working while it advances, or every change of settings would take all gateways out of a load balancer at once. `current` is false then, as before.

**Rejected.** Noting a window's time in place of its sequence fails if the ledger had run ahead in time, which is one reason to found it again.

**Tests.** `test_lf1_*` in `tests/gateway/alarms/test_progress.py` and `tests/ledger/test_client.py`.

**Cost.** One more comparison in each write of the log, and one read of the head for each record while a gateway's records lag behind the log.
