# PC30: a gateway whose disk hung stopped at its next log line

**Found by** the third model that tested the core, with a frozen file system.

**How it showed.** No stream got a record or `overdue` for 28 and 34 s, until the thaw.

**Cause.** Every node wrote its log on the event loop.

**Fix.** A node's lines go through a bounded queue to a thread. One that ends waits up to 2 s for them.

**Test.** `tests/gateway/test_hanging_disk.py`.

**Cost.** One more thread in each node. A node that is killed may lose its last lines, and lines beyond 1,000 that wait are dropped.

**Other roles.** In one run of `up --areas 8`, the data and logs of all three coordinators, one store and the ledger's leading member were frozen for 29 s, and the leading coordinator was paused meanwhile.
Every window was decided within 0.2 s. The frozen store and member were out of service, and `status` named both.
