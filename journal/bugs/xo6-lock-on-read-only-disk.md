# XO6: on a read-only disk, a node that dies is still not started again

**Found by** the model that tested the fixes to the operator's tools.

**How it shows.** RB5's case was run again. The killed area failed at each restart, now with "Read-only file system" for `run/area-0.lock`.

**Cause.** RB5's fix and its test cover only the log. `claim` in `cluster/presence.py` still opens the node's lock for writing.

**Fix.** A node opens its lock for reading, and holds it shared. Claims take turns under a second kind of lock, so that only one finds the name free. It costs nothing.

**Test.** `test_xo6_*` in `tests/cluster/test_unwritable_log.py`.
