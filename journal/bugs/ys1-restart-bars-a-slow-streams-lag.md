# YS1: a restart bars the times that wait for a slow stream

**Found by** the model that tested the fixes to the samples.

**How it showed.** An area with one PMU whose clock was 170 s slow was restarted in good order. None of the 60 s before that was acknowledged afterwards. Release 0.7.0 acknowledged them all.

**Cause.** Since the fix of JS44, a range waits for such a stream. The waiting times were only in memory, and the next process doubted them.

**Fix, in part.** An area that stops with all its batches stored leaves those times in `spool.unclaimed`. The next process takes the file once, and claims them as the slow stream passes them. After a crash, or a stop with batches still to be stored, they stay unacknowledged.

**Test.** `test_ys1_*` in `tests/archive/test_late_streams.py`. The one in `tests/known/test_samples.py` shows what is open. The live case was not run again.

**That fix is undone, with its test,** since it [acknowledged ranges that lacked frames](yz2-an-inherited-range-lacks-frames.md). The bug is open for every restart.
