# OP11: no member can join a disk that was recovered at a new address

**Found by** the model that tested the operator's tools.

**How it showed.** After `ledger recover` at a new address, no other member can join.

**Cause.** etcd keeps the member's old peer address, which is handed to each joiner.

**Fix.** Once its etcd has a leader, each keeper compares its peer address in etcd with the configuration's, and corrects it.

**Test.** `test_the_others_join_a_disk_that_was_recovered_at_a_new_address` in `tests/ledger/test_recovery.py`.

**Cost.** One more request at each start of etcd.
