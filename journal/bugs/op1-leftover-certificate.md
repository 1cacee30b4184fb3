# OP1: a leftover certificate stopped its machine from starting

**Found by** the model that tested the operator's tools.

**How it showed.** Two years after an area had left a machine, `node` refused to start there, and renewing did not help.

**Cause.** Copying a bundle deletes nothing, and `node` checked the date of every certificate in the folder.

**Fix.** `node` first removes what belongs to nodes that have left, as for [GW28](gw28-former-gateway-keeps-key.md).

**Test.** `test_a_machine_starts_although_the_certificate_of_a_node_that_left_has_expired` in `tests/cli/test_init.py`.

**Cost.** None.
