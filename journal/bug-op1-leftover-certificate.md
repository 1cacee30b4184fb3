# OP1: a leftover certificate stops its machine from starting

**Found by** the model that tested the operator's tools.

**How it shows.** Once it has expired, the certificate of a node that has left a machine stops that machine from starting.

**Cause.** `node` checks every certificate in its folder, and copying a bundle deletes nothing.

**Open.** No fix has been tried.

**Test.** `test_op1_*` in `tests/known/test_machines.py`, which is expected to fail.
