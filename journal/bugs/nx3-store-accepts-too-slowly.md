# NX3: nobody can reach a store for minutes after a fault

**Found by** a model that ran 1,000 areas on separate machines. With standbys and three stores, replays failed for 88 to 150 s. Each store's listening queue was full, and it accepted 15 to 20 connections a second. Nothing was lost.

**Cause.** uvloop accepts one connection in each turn of its loop, and a busy store's turns are long. Readers waited behind 2,000 halves, and gave up. The turns were long partly because each began up to 250 ms of handshakes, and every new link then brought its backlog.

**Fix.** `net/listener.py` accepts 32 to 1,024 connections in a turn, for stores, coordinators, keepers and gateways alike. In `net/porter.py`, all but the areas have a line of their own, and handshakes take at most 30 ms of a turn. [The options and the figures](../stores-under-a-thousand-pairs.md).

**What it costs.** A service names a protocol in its first message of TLS, which b56f6088 ignores. A command of b56f6088 names none, and waits in the areas' line.

**Tests.** `test_nx3_*` in `tests/net/test_porter.py` count the turns and the order. `./run bench archive pairs --areas 1000` is the case on one machine.
