# OP13: machines that were named like nodes could not start

**Found by** the model that tested the operator's tools.

**How it showed.** Machines named `store-1` to `store-3` passed `init`, and two of them exited with advice that was wrong.

**Cause.** `node` ran every node whose name or machine equalled the bundle's machine.

**Fix.** A bundle runs its machine's nodes. A name that is given means the node of that name if it is on this machine, and otherwise the machine.

**Test.** `test_op13_*` in `tests/cluster/test_changes.py`.

**Cost.** None.
