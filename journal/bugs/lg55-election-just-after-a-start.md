# LG55: an election just after the ledger's start keeps it down for 11 s more

[etcd's own elections](../ledger-elections.md#etcd-holds-its-own-elections) ended this bug, in 0.7.0. The rest of this page describes 0.6.0.

**Found by** the model that made the [final check](../final-check.md). It was seen once.

**How it shows.** All three members restarted after a power cut, and elected a leader. A keeper called another election 9 ms later. The outage lasted 22 s in place of about 11. Its windows were refused, and nothing was lost.

**Cause.** That election dropped the entries by which the members announce themselves, and etcd waits 11 s before it sends them again. A keeper spares an etcd that it has restarted after a cut, but not one that it starts for the first time.

**No fix has been tried.** It was found too late to change the elections safely. The wait after a cut could apply to every start.

**Test.** `test_lg55_*` in `tests/ledger/test_keeper.py`, which is expected to fail. It shows only that a new keeper does not wait, with mocks.
