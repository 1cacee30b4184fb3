# ST52: one slow stream kept a restarted area from acknowledging its spool

**Found by** the model that tested the last fixes to the stored samples.

**How it showed.** An area with a prompt PMU, and one whose clock was 100 or 170 s slow, was stopped while the stores were away. None of its 37 s of spooled frames was acknowledged afterwards, though they were stored and could be replayed.

**Cause.** A new process took the whole span of the spool's last batches as lost. A slow stream's frames stretch that span back by minutes, although no range waits for such a stream.

**Fix.** A last batch that spans over 60 s is read at the start. Only the times of each stream's frames in it, and the 60 s after them, count as lost, since that is where the stream may have gone on in memory.
A shorter batch, or one that cannot be read, still counts whole. In the tester's live cases, the first 30 s of the spool are now acknowledged, as with no slow stream.

**Test.** `test_st52_*` in `tests/archive/test_held_frames.py`.

**Cost.** Such an area reads a few batches from its disk as it starts. If the spool reaches back to the slow stream's own last stamps, about 70 s there stay unacknowledged, as its frames of those times may have been lost.

**Since then.** A range waits for such a stream ([JS44](js44-range-without-a-very-late-stream.md)), so a spool is acknowledged only as far as that stream had come, and the rest is [YS1](ys1-restart-bars-a-slow-streams-lag.md).
The test is therefore expected to fail. It has its first lags and demands its first 182 to 200 s, but a second process now reads the slow streams up to there. The first form demanded those times before their frames had come, which is JS44.
