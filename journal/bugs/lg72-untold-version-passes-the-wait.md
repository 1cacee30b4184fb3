# LG72: `status --wait --not-yet` passes a machine that has not told its version

**Found by** a model that tested the second batch of fixes, by reading. It was reproduced with mocks, and not on a live cluster.

**How it showed.** The wait passed for a machine that gave no version, but was healthy when it was asked a moment later. It may have come up on its old bundle in between.

**Cause.** An unknown version counted as the new one, and the check of health was trusted to catch a silent node.

**Fix.** Each machine that has a coordinator, member, store or gateway, and is not named, must have told its version by one of its nodes. A machine that has only areas is judged as before.

**Cost.** The wait can take one more round. A gateway's version counts only if its heartbeat is recent by the operator's clock, so a clock that is far ahead fails the wait for a machine with nothing but a gateway.

**Test.** `test_lg72_*` in `tests/cluster/test_untold_versions.py`.
