# ST36: a PMU that is early got a future time acknowledged

**Found by** a model that tested earlier fixes, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** An area had two PMUs, and heard only the one whose clock was ahead. Its times were acknowledged at once. The sound PMU's frames of those times came later, so a crash could lose frames of an acknowledged range.

**Cause.** A range waited only for streams that had been heard, and that were at most 60 s behind the foremost.

**Fix.** In an area with several streams, no time is acknowledged that is over 5 s ahead of the area's clock, and such a stream does not count as the foremost. If every configured stream is that far ahead, the area's clock is the likelier to be wrong, and nothing waits. An area with one stream is in that case, so its ranges still follow its stamps.

**Test.** `test_st36_*` and the next in `tests/archive/test_late_streams.py`.

**Cost.** If an area's clock is behind while one of its streams is down, its ranges lag by as much. The frames are stored and can be replayed meanwhile.
