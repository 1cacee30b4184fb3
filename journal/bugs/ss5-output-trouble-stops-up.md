# SS5: trouble with the output of `up` stopped the restarts, or the monitor

**Found by** the model that ran the stress test, and the one that tested the operator's tools (OP10).

**How it showed.** While the terminal was held with Ctrl-S, dead nodes were not restarted. If the output went to a full disk, every node was stopped.

**Cause.** The supervisor wrote to the terminal from its only thread, and ended the cluster whenever the process that prints ended.

**Fix.** The supervisor keeps up to 1,000 messages, and writes one only when `poll` says that the output takes it. The process that prints is restarted like a node. Only a closed pipe still ends `up`, since `up | head` relies on that.

**Test.** `test_ss5_*` in `tests/cluster/test_one_server.py`: a held terminal, a full disk and a killed display.

**Cost.** A message that was held back carries the time at which it was written out. A terminal that is held in the microseconds between the poll and the write can still block the supervisor.
