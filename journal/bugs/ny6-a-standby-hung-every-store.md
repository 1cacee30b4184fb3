# NY6: a lying standby's batch hung every store

**Found by** a model that tested what lying areas can do, on a cluster of ten areas.

**How it showed.** The standby sent the batch of [NY3](ny3-a-small-batch-hung-a-gateway.md) once to each store. All stayed busy for the minute that was watched, with no reader.

**Cause.** A store compared the halves of a pair on its event loop, and looked at the time only afterwards. So did the other half of the pair, and a store that filled in echoes.

**Fix.** All three now unpack in a worker process, which the kernel ends when its time is up. See [what an area can cost](../what-an-area-can-cost.md).

**Test.** `test_ny6_*` in `tests/archive/test_costly_areas.py`.
