# ST51: the spool was acknowledged over a late stream's newest frames

**Found by** the tester of the sample archive, a model. It was a hole in the fix of [ST60](st60-spool-acknowledged-over-held-frames.md).

**How it showed.** The stores were away, and an area was killed while the frames of a stream that was 12 to 25 s late waited under a raised bit. The next process acknowledged 2 to 8 frames that had come and were on no store.

**Cause.** `spool.gaps` ended at the newest waiting frame, although more came before the kill. The last batches' spans are meant to cover those, but a stream that waits is in no batch.

**Fix.** Each gap for frames in memory now goes on to the end of the spool, or for 60 s, which is as long as a range waits for a late stream.

**Test.** The case `st51` of `test_st60_*` in `tests/archive/test_held_frames.py`.

**Cost.** The gap after such a restart grows by the stream's lag. Those seconds can be replayed.
