# BK4: moving a coordinator breaks the manual's loop

**Found by** the models that tested changes, backup, restore and upgrade.

**How it showed.** After 90 s, `status --wait` failed with "coordinator-1 does not answer", although that node ran.

**Cause.** A coordinator sends no status until it knows the time, and all who could tell it still dial its old address. It keeps its name, so `_known_to_all` in `cluster/readiness.py` does not excuse it as new.

**Fix.** `init` notes the version that moved each node, and the wait excuses a moved coordinator until all machines have that version. That alone was not enough: the old process may still lead, at an address that the operator's bundle no longer has. So the wait then goes by the gateways' current records, and any coordinator gives an operator its list of areas.

**Test.** `test_bk4_*` in `tests/cluster/test_readiness.py`. It moves the leader.
