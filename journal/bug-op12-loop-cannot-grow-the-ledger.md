# OP12: the manual's loop breaks when the ledger grows

**Found by** the model that tested the operator's tools.

**How it shows.** The manual's loop breaks when the ledger grows to five members.

**Cause.** It waits after the first new machine, for a fifth member that has not been started.

**Open.** No fix has been tried.

**Test.** `test_op12_*` in `tests/known/test_machines.py`, which is expected to fail.
