# QE1: a lying half made the honest half's samples unreadable

**Found by** a tester who read the limits on echoes, and then tried them on a cluster.

**How it showed.** A lying primary stored the true frames in small batches, some of which also had 530,000 marks. Its honest standby stored echoes of those frames, and acknowledged them. An export with `half=standby` then answered 503, with those times missing.

**Cause.** A reader limits what the echoes of one batch may cost, but the writer did not check those limits. A reader stops at 64 MiB of sources, and takes them in another order than the writer did. It also gives the batch up if its sources have too many frames of that stream, or if their layouts are slow to read.

**Fix.** A batch stays whole if its echoes would pass a reader's limits on sources or frames. A frame is not echoed from under a configuration that is over twice as long as the writer's own. Echoes that are already stored are read as before.

**Test.** `test_qe1_…` in `tests/archive/test_costly_areas.py`.
