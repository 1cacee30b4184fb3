# LG4: a few seconds in which etcd could not start stopped the ledger for good

**Found by** the model that reviewed the ledger.

**How it showed.** etcd failed to start on every member for a few seconds. The ledger never came back, and `ledger status` advised `recover`, although every disk was intact.

**Cause.** After three failed starts, or one failed read, a keeper reported no log and never looked again.

**Fix.** If every keeper waits and there is no plan, such a keeper tries its disk again after 3 s. The message says that etcd cannot start, gives its last line, and advises no loss.

**Test.** `test_the_ledger_returns_after_etcd_could_not_start_for_a_while` in `tests/ledger/test_rejoin.py`.

**Cost.** Disks that are really broken are tried for ever. Their folders must be moved away before `ledger recover` can be relied on.
