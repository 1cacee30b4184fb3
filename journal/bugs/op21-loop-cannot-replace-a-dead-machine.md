# OP21: the manual's loop could not replace a dead machine with a store

**Found by** the model that tested the operator's tools.

**How it showed.** After the new machine had started, `status --wait` said that the other stores had not caught up, and the loop broke. A coordinator that moved did the same.

**Cause.** Nodes with the old bundle dial the old address, so they cannot catch up with the new node until they are restarted.

**Fix.** `status --wait --not-yet MACHINE...` names the machines that have the old bundle. Their stores need not have caught up, and a standby coordinator need not hear their areas. All else is checked, including that the new store has copied from every other. The manual has this loop for a move, and its last turn excuses nothing.

Excusing such nodes without being told was rejected: a machine that the operator forgot would then pass for ever, and `status --wait` would promise less than it does.

**Test.** `test_op21_*` in `tests/cluster/test_changes.py`. It also shows that a plain wait still fails in the middle.

**Cost.** One more option.
