# ST60: after a restart, the spool was acknowledged over frames that had been only in memory

**Found by** the model that fixed [ST47](st47-acknowledged-frames-in-memory.md), by reading the code. It was shown in a test, and not on a live cluster.

**How it showed.** While the stores were away, one stream's batches went to the spool, and another stream's frames of the same 25 s waited for confirmation. The area was killed. The next process acknowledged all but the last 7 s of the spool.
The `unshipped` file normally has those frames, but a kill can tear it.

**Cause.** The new process assumed that no frame waits in memory for longer than 7 s. Since the fix of CL6, one may wait for 130 s.

**Fix.** Before an area with several streams spools batches, it writes to `spool.gaps` the times of the frames that are lost, or neither stored nor on the spool, or in a waiting batch with no configuration. The next process never acknowledges those times.
If that file is damaged, it stores the spool and acknowledges none of it.

**Test.** `test_st60_a_spool_is_not_acknowledged_where_frames_were_only_in_memory` in `tests/archive/test_held_frames.py`.

**Cost.** One small file is written with each spooling. After a restart during an outage of the stores, those times are a gap even if their frames were recovered. They can still be replayed.
