# NX3: nobody can reach a store for minutes after a fault

**Found by** a model that ran 1,000 areas on separate machines. With standbys and three stores, replays failed for 88 to 150 s. Each store's listening queue was full, and it accepted 15 to 20 connections a second. Nothing was lost.

**Cause.** uvloop accepts one connection in each turn of its loop, and a busy store's turns are long. Readers wait behind 2,000 halves, and give up.

**Open.** Accept many in a turn, as a gateway does, and let the services pass the areas' line.

**Test.** `test_nx3_*` in `tests/known/test_crowds.py`. It counts the connections that ten turns accept.
