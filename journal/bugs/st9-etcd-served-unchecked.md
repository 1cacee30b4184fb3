# ST9: most of what etcd holds was served unchecked

**Found by** the models that reviewed the storage and the gateway (GW16). The manual admitted a part (AD47).

**How it showed.** One flipped bit on one member served another window's record, an altered newest record or an altered alarm. In the head, it made the next coordinator overwrite an acknowledged record on all members.

**Cause.** etcd does not check what it reads, and only records with a successor were checked here.

**Fix.** Every read has a check, and what fails is read from another member (`ledger/stored.py`, `ledger/summed.py`, `Etcd.checked`). An append also requires its record's key to be free.

Each member judges a transaction's comparisons by its own copy. A damaged one can therefore skip a write that the others make, and look sound afterwards. So the head's check covers the hash and the epoch that the fences compare,
and a keeper whose revision falls behind a majority's rejoins.

Asking two members for everything would have needed no new format. It was rejected, as it cannot decide between two members that differ, and fails a client that reaches only one. It serves only for entries that 0.5.0 wrote, and for a damaged index.

**Test.** `tests/ledger/test_damage.py`, and `test_a_member_that_skips_writes_rejoins` in `test_rejoin.py`.

**Cost.** The head has a field `checksum`, the leader's mark ends with its epoch, and each alarm entry and catalogue line has a key under `1/sum/`. Nodes of 0.5.0 ignore all three. A read of records also carries the head, of about 4 kB.

**What is left.** If a flip changes an index key and that etcd then restarts, the key is absent there until the keeper's check, which begins 2 s after each start, has found it.

One of the six cases that first showed it searches etcd's file for the head's old bytes, which now carry a checksum, so it times out. Adapted to
the new bytes, with its assertions kept, it passes like the other five.
