# GW32: `node` deleted the operator's own key

**Found by** the model that tested the gateway's second set of fixes.

**How it showed.** A key at `certificates/company/api-2027.key` was deleted, and the gateway could not start. The fix of GW28 caused this.

**Cause.** Any file in any folder of `certificates/` with a number in its name was taken for a node's.

**Fix.** Only files that are named like a node, in the cluster's own two folders, are removed.

**Test.** `test_node_leaves_the_operators_own_keys_alone` in `tests/cli/test_init.py`.

**Cost.** None.
