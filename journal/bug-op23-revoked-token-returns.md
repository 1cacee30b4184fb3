# OP23: the next bundle brings a revoked token back

**Found by** the model that tested the operator's tools.

**How it shows.** A token that was revoked only on the gateways' machines works again after the next bundle is copied.

**Cause.** `token revoke` accepts a machine's folder, and the next bundle overwrites its `tokens.json`.

**Open.** No fix has been tried.

**Test.** `test_op23_*` in `tests/known/test_machines.py`, which is expected to fail.
