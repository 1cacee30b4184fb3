# YS3: a range passes a late stream that is silent

**Fixed.** Now [each stream is acknowledged by itself](../stream-ranges.md), and the area's range passes a stream only once its frames would be quarantined. The test is `test_no_range_passes_*` in `tests/archive/test_stream_ranges.py`.

The rest of this file is as of release 0.8.0.

**Found by** the model that tested the fixes to the samples.

**How it showed.** A stream that was 70 s late was silent for 10 s, and then its area was cut off and lost. A replay of the acknowledged range lacked 17 s of received frames, and exited with 0.

**Cause.** `archive/packer.py` stopped waiting for a stream after 7 s of silence, and the range jumped ahead by its whole lag.

**Fix, in part.** For 15 minutes of silence, the ranges keep the lag that such a stream had, so they pass no time that it would send on its return. A stream that was within 3 s of the foremost holds up nothing, as before.

Each figure is from one run of real processes. An area has a prompt stream and a PMU whose clock is 40 s slow. In the first three rows it is cut off and then killed.

| The second stream | Before | After |
|---|---|---|
| Never stops | No acknowledged frame is lost. | The same. |
| Is silent for 12 s | 870 are lost. | None is lost. |
| Is first heard 15 s after the prompt one | 279 are lost. | 305 are lost. |
| Fails for good | The ranges catch up. | They stay 40 s behind. |
| Is prompt, and fails for good | The ranges are up to date. | The same. |

**Still open.** A range does not wait for a stream that the process has not heard yet, apart from the first 5 s, or that has been silent for 15 minutes. Nor does it wait for a stream that comes back later than it was.

**Tried.** A stream that is not heard was taken to be 15 minutes late, which is the most that escapes quarantine, and a silent one kept its lag for ever. On the packer alone, neither case of the open test then claimed a frame early.
But an area with one dead stream had only 100 s of its first 1,000 s claimed, and a restart would [bar the rest](ys1-restart-bars-a-slow-streams-lag.md). Two tests that demand ranges without such a stream failed, one of them ST36's. It was not kept.

**Cost.** When a late stream fails for good, its lag stays in the ranges for 15 more minutes, and a restart in that time bars as much.

**Test.** `test_ys3_*` in `tests/archive/test_late_streams.py`. The one in `tests/known/test_samples.py` shows what is open, and is expected to fail.
