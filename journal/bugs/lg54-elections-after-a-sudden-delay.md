# LG54: a sudden long round trip starts a run of elections

[etcd's own elections](../ledger-elections.md#etcd-holds-its-own-elections) ended this bug, in 0.7.0. The rest of this page describes 0.6.0.

**Found by** the model that tested the core, on a real cluster.

**How it showed.** Five sudden steps to 480 ms on all links between the ledger's machines made 4, 0, 0, 10 and 4 windows overdue. The step with 10 began on starved cores. Four of the five had 7 or 8 calls for an election within 3 to 5 s. Clients got `overdue` in time for every such window. A ramp to 480 ms over 40 s caused no election.

**Cause,** from the code. `Link.round_trip_s` is TCP's minimum round trip, which stays near 0 for minutes after a rise. A keeper's patience and its turns therefore stay at 0.2 s, so members stand again before a vote can return.

**Tried.** No change was run. TCP's smoothed round trip was considered and left out. It also rises with queues on a narrow link, so it could delay the election after a real failure. The same figure decides when etcd is restarted and when the leader is moved. There was no time to measure those effects.

**Test.** `test_lg54_*` in `tests/ledger/test_healing.py` gives a keeper made-up TCP figures. It shows the cause, and not the elections.
