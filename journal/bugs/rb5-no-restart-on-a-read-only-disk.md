# RB5: on a read-only disk, a node that dies is not started again

**Found by** the model that checked clients' requests against the promises.

**How it showed.** An area's machine had its disk turn read-only, and the area went on acknowledging. It was then killed, and failed at each restart. The supervisor's own line named no cause.

**Cause.** `_become_node` in `cluster/supervisor.py` must open the node's log and its lock for writing. LG37's file admits that for a machine's start, and the manual does not.

**Fix.** A node that cannot open its log writes to its supervisor's output. It costs nothing.

**Test.** `test_rb5_*` in `tests/cluster/test_unwritable_log.py`.
