# OP13: machines that are named like nodes cannot start

**Found by** the model that tested the operator's tools.

**How it shows.** Machines that are named like nodes, such as `store-1`, pass `init` and cannot start.

**Cause.** `node` selects the nodes whose name or machine equals the bundle's machine.

**Open.** No fix has been tried.

**Test.** `test_op13_*` in `tests/known/test_machines.py`, which is expected to fail.
