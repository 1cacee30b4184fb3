# XO3: a move breaks the loop at the leader's machine

**Found by** the model that tested the fixes to the operator's tools.

**How it shows.** A plain area was moved, with no fault, and the loop reached the leader's machine 40 s after the new one, before the other stores' machines. After 90 s the wait failed with "the stores lack samples of area 3". Nothing was lost.

**Cause.** The leader has revoked the old key, and so hears the new process and its backlog. At the two stores with old bundles, `Gate.admit` in `net/links.py` turns that process away while the old one speaks, so it gets no second copy. By the code, the loop passes only if less than `BEHIND_S`, 10 s, of samples wait.

**Fix.** Only the coordinators keep the older link. The stores take both processes in turn, as in 0.7.0, since all samples are wanted.

**Test.** `test_xo3_*` in `tests/cluster/test_readiness.py`.
