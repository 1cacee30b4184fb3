# OP2: a moved member and its successor eject each other

**Found by** the model that tested the operator's tools.

**How it shows.** A ledger member that is moved off a machine of its own and its successor keep ejecting each other.

**Cause.** `init` writes no bundle for a machine with no node left, so it starts its old member again. A keeper removes any member of its own name.

**Open.** No fix has been tried.

**Test.** `test_op2_*` in `tests/known/test_machines.py`, which is expected to fail.
