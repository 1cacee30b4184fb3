# OP21: the manual's loop cannot replace a dead machine with a store

**Found by** the model that tested the operator's tools.

**How it shows.** The manual's loop breaks when a dead machine with a store is replaced.

**Cause.** The new store takes the old one's name, and `status --wait` demands that stores which still dial the old address have caught up with it.

**Open.** No fix has been tried.

**Test.** `test_op21_*` in `tests/known/test_machines.py`, which is expected to fail.
