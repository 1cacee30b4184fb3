# RG2, XS3: clients that caught up held up all others

**Found by** the model that checked clients' requests against every promise. The model that read the code against its libraries found it as XS3.

**How it showed.** When 1,000 clients resumed on one core, no connection was accepted for 11 s, and words came up to 9.5 s after their windows.

**Cause.** Each turn of the event loop held a page of records for every such client, and accepted one connection.

**Fix.** They take turns under one lock, for 1 ms each, and at most one is served in a turn of the loop. A turn accepts up to 32 connections.

**What failed.** The turns alone passed XS3's case, but not RG2's. On a saturated core, accepting one connection in two turns kept the median client out for 30 s. Then a client that was let in just after a window had ended got no `overdue` for it, and waited 8 s.

**Test.** `test_rg2_…` in `tests/gateway/api/test_catching_up.py`.

**Cost.** A crowd is caught up in turn, so its first clients finish later. On one core, the case's whole cluster was starved on both releases, so it gave no verdict on the fix. On two cores it passes on both: the last client's first byte came after 1.1 s in place of 4.2 s, while a steady client's worst word took 1.6 s in place of 0.7 s.
