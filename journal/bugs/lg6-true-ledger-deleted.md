# LG6: a keeper deleted the only true ledger in favour of a new, empty one

**Found by** the model that reviewed the ledger. The manual admitted the founding (AD50).

**How it showed.** The keepers started once without their data, and founded a new ledger. When the data was put back one machine at a time, each keeper deleted it and copied the new ledger.

**Cause.** Empty disks were taken to mean that there had never been a ledger, and a rejoin never asked which ledger it was joining.

**Fix.** A keeper joins only a ledger that has the newest record which its own disk shows to be committed, and otherwise waits and says so. This also keeps a disk when the same ledger has gone back in time, which a cluster id would not show.
A ledger is founded once: a mark outside the data and the stores' sealed records both prevent another, and `ledger found` is the operator's way round them. [The start gate](../start-gate.md#replacing-a-copy) has the proof.

Two mistakes of the same kind went with it. A copy that was set aside can now be named in `ledger recover`. A follower raises `BrokenChain` if the ledger loses a record that it has given, so a gateway no longer joins two histories.

**Test.** In `tests/ledger/test_rejoin.py`, the tests of keepers without their data, of a ledger that has lost records, of a follower, of sealed records, and of a copy that was set aside.

**Cost.** Emptying `data/` no longer starts a new ledger. A member that was away until its newest record was sealed needs a store to rejoin. The first start of a keeper waits up to 1 s for the stores.
There are two new files, `founded/ledger-N` and `data/ledger-N/etcd/newest`.
