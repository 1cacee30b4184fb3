# OP27: the ambient history of another grid was kept

**Found by** the model that tested the operator's tools.

**How it showed.** After six minutes of a simulated grid, `up --play` gave a recording of 70 s that grid's three ambient modes. By the code, another seed did the same, and so did a real area whose streams were corrected.

**Cause.** An area loaded its trace and its levels whatever their source was.

**Fix.** Beside them it keeps a digest of each of its streams and stations, with the simulation's plan if there is one. If one of those is gone at a start, both files are deleted. Adding a stream deletes nothing. The files of 0.5.0 have no digests, and are kept unless the plan is newer than they are.

**Test.** `test_op27_*` in `tests/cluster/test_one_server.py`, and `tests/nodes/test_area_source.py`.

**Cost.** An area whose concentrator gets a new address learns its levels again, and casts no ambient vote for about five minutes.
