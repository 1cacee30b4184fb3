# YS1: a restart bars the times that wait for a slow stream

**Fixed.** Now [each stream is acknowledged by itself](../stream-ranges.md), and a new process reads the streams' ranges from the stores. The test is `test_a_restart_costs_only_*` in `tests/archive/test_stream_ranges.py`.

The rest of this file is as of release 0.8.0.

**Found by** the model that tested the fixes to the samples.

**How it showed.** An area with one PMU whose clock was 170 s slow was restarted in good order. None of the 60 s before that was acknowledged afterwards. Release 0.7.0 acknowledged them all.

**Cause.** Since the fix of JS44, a range waits for such a stream. The waiting times are only in memory, and the next process doubts them.

**Fix.** It is open, for every restart.

**Tried.** An area that stopped with all its batches stored left those times in a file, and the next process claimed them as the slow stream passed them. That was undone, since it [acknowledged ranges that lacked frames](yz2-an-inherited-range-lacks-frames.md).
No file can say that nothing was lost since it was written, because the disk may be an old copy. A safe fix must see every stream's frames of a time in the stores, and has not been built.

**Test.** `test_ys1_*` in `tests/known/test_samples.py` and `test_st52_*` in `tests/archive/test_held_frames.py` are expected to fail.
