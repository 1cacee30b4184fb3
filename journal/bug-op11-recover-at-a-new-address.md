# OP11: no member can join a disk that was recovered at a new address

**Found by** the model that tested the operator's tools.

**How it shows.** After `ledger recover` at a new address, no other member can join.

**Cause.** etcd keeps the member's old peer address, which is handed to each joiner.

**Open.** No fix has been tried.

**Test.** `test_op11_*` in `tests/known/test_machines.py`, which is expected to fail.
