# SS9: many lookups silenced the stream

**Found by** the model that ran the stress test.

**How it showed.** While 3,000 clients looked up old windows, the stream's first word on a window came up to 11 s late.

**Cause.** Each lookup opened its own TLS connection to etcd, with no limit, and the handshakes filled the gateway's one event loop. `latest` did the same whenever the record was not in memory.

**Fix.** Every route serves eight requests at a time, and gives up its turn only on the next pass of the event loop. So a crowd on any route, even one that needs no ledger, leaves room for the stream. Requests for `latest` share one read. [GW26](gw26-turns-defeat-shared-reads.md) widened two routes again.

**Test.** `test_a_crowd_of_lookups_makes_few_reads_of_the_ledger_at_once` in `tests/gateway/api/test_bounds.py`.

**Cost.** A request that has waited 10 s for its turn gets 503.

**The original case** shows, and so does its control, as it takes revisions of earlier windows for their first word. A copy that counts only first versions passed in the [final check](../final-check.md).
