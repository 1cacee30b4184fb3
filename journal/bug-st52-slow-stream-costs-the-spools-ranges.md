# ST52: one slow stream keeps a restarted area from acknowledging its spool

**Found by** the model that tested the last fixes to the stored samples.

**How it shows.** An area with a prompt PMU, and one whose clock is 100 or 170 s slow, is stopped while the stores are away. None of its 37 s of spooled frames is acknowledged afterwards, though they are stored and can be replayed.

**Cause.** By the code, `restart.unfinished` takes the whole span of the spool's last batches as lost, even for a stream that no range waits for. A slow stream's ordinary frames always did that. Since the fix of ST48, frames that wait for a configuration do too.

**Open.** No fix has been tried.

**Test.** `test_st52_*` in `tests/known/test_held_frames.py`, which is expected to fail.
