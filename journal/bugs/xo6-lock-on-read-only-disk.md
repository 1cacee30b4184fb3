# XO6: on a read-only disk, a node that dies is still not started again

**Found by** the model that tested the fixes to the operator's tools.

**How it shows.** RB5's case was run again. The killed area failed at each restart, now with "Read-only file system" for `run/area-0.lock`.

**Cause.** RB5's fix and its test cover only the log. `claim` in `cluster/presence.py` still opens the node's lock for writing.

**Fix.** On a read-only disk, a node takes a shared lock, and then checks that nobody else has one. Doing that always, in turns under `flock`, was dropped since NFS refuses that on a file that is open for reading.

**Test.** `test_xo6_*` in `tests/cluster/test_unwritable_log.py`.
