# ZS1: a prompt stream that fails is taken for a late one

**Fixed.** Now [each stream is acknowledged by itself](../stream-ranges.md). The live stream's range is shown within seconds, whatever the dead one did, and a restart takes none of it back. The area's own range waits 15 minutes for any dead stream. The tests are in `tests/archive/test_stream_ranges.py`.

The rest of this file is as of release 0.8.0.

**Found by** the model that tested the fix of [YS3](ys3-range-passes-a-silent-late-stream.md), which caused it.

**How it showed.** An area had two prompt streams. One failed for good, and the area was restarted in good order about 55 s later. The other stream never stopped. The table gives how much of 20 s between the two events was ever acknowledged, on real processes.

| The stream that fails | Before YS3's fix | After |
|---|---|---|
| Just stops | 20 s | 20 s |
| Stamps its last 6 s ten minutes slow | 20 s | None |
| The same, with a standby that restarts about 45 s after the area | 20 s | None |
| Stops while the area is paused for 25 s | 20 s | 6 and 7 s, in two runs |

With only its last 2 s stamped so, it showed in one area of three. The frames were stored each time, and a replay of those 20 s was as large as the first row's.

**Cause.** `Packer._returns_ms` takes a silent stream's lag from the last time that it was heard, however prompt it was until then. The ranges keep that lag for 15 minutes, and a restart in that time [bars it](ys1-restart-bars-a-slow-streams-lag.md).

**Fix.** It is open, and none has been tried. The lag could be the least of the last minute, but the ranges would then pass a stream whose clock has just become slow. YS3's fix stays, since a false acknowledgement is worse than none.

**Test.** `test_zs1_*` in `tests/known/test_samples.py` is expected to fail.
