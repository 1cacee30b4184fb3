# OP34: the manual's loop broke when one `init` gave two machines new keys

**Found by** the model that tested the operator's tools, in its second run.

**How it showed.** After the first of the two machines, `status --wait` failed, and the loop stopped.

**Cause.** That machine and the operator rightly refuse the keys that the second still uses. The manual spoke only of one node.

**Fix.** The manual says to replace one machine's keys at a time. If several must go at once, it and `init` say to restart those machines without waiting in between. The wait is right to fail until then, as the cluster lacks those machines.

**Test.** `test_op34_*` in `tests/cli/test_init.py`.

**Cost.** None.
