# LG7: a rolling restart copied one member's flipped bit over every sound copy

**Found by** the models that reviewed the ledger and the storage (also ST1), and on a live cluster by the check of clients' requests (PC15).

**How it showed.** One bit of a record flipped on etcd's leader. After the other two keepers had restarted, all three held the damaged record, and it was lost.

**Cause.** Every start of a keeper is a rejoin, which takes the leader's database file. Nothing checked that copy before the old one was deleted.

**Fix.** The learner's copy is checked before it votes (`ledger/scrub.py`, `ledger/replacement.py`). If it is damaged, the keeper moves the lead to a sound member and copies again. That works with a leader of 0.5.0 too.
Each voter also checks its own copy, and a damaged one gives up the lead and rejoins. [The start gate](../start-gate.md#replacing-a-copy) has the proof.

etcd's own hash of its database was considered. It shows that two members differ but not which is right, and during a rejoin only two are left.

**Test.** The first four tests of `tests/ledger/test_rejoin.py`, and the fault `damaged_disk` of `bench ledger_storm`.

**Cost.** A rejoin reads its whole copy once more, and the ledger has no spare member meanwhile. With a database of 111 MiB on a busy machine, three rejoins took 5.4 to 7.6 s, where 0.5.0 took 1.4 s.
Each voter reads its copy every ten minutes.
