# PC27: without the ledger, a stream that resumes beyond it stays open

**Found by** the model that tested the clients and connectors.

**How it shows.** While a gateway cannot reach the ledger, `/v1/stream?after=99999999` gets 200 and stays open, in place of 409.

**It is a limit.** Take two histories. In one, the ledger stopped when the gateway was cut off. In the other, it went on, and the client read record N from another gateway. The gateway hears the same in both, so it cannot answer 409 in the first without refusing a good client in the second, and 409 ends `watch`. A 503 would be true in both, but the client would then not be told that its windows are overdue, which P3 asks for.

A bound on how far the ledger can have grown was considered. It would refuse only absurd positions, and not the real case, a client that followed the ledger from before a restore. A gateway that started during the outage has no sequence to reckon from at all.

**What holds.** Such a stream gets `overdue` and no record. It is closed when the ledger answers, and the next try gets 409. It is a known issue.

**Test.** `test_pc27_*` in `tests/gateway/api/test_bounds.py`, and the expected failure in `tests/known/test_lone_gateway.py`.
