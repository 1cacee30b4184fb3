# ST45: a PMU whose clock is ahead stops its area's acknowledgements after a start

**Found by** the model that tested the third set of fixes to the samples. The fix of [ST40](bug-st40-late-stream-acknowledges-lost-frames.md) caused it.

**How it shows.** An area had two PMUs. One was 10 minutes ahead, and was heard 4 s before the other at the area's start. A minute later, none of the sound PMU's samples was acknowledged, although they were stored and could be replayed. The only problem reported was the other PMU's quarantine. By the code, that lasts for as long as the PMU is ahead by, up to 15 minutes, and those times are never acknowledged. If the sound PMU is heard first, all is well.

The early PMU's first 4 s are also shown as acknowledged, 10 minutes in the future. Release 0.5.0 does that too.

**Cause.** Until some stream agrees with the area's clock, frames up to 15 minutes ahead escape quarantine. `Restart` takes the first of them for where the foremost stream had come, and doubts all earlier times. It keeps to that after the stream has been quarantined.

**Open.** No fix was tried. `Restart` could forget a stream that is quarantined. It must still allow for an earlier process that heard only that stream.

**Test.** `test_st45_*` in `tests/known/test_stores_and_tools.py`, which is expected to fail.
