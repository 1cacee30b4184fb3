# ST45: a PMU whose clock is ahead stops its area's acknowledgements after a start

**Found by** the model that tested the third set of fixes to the samples. The fix of [ST40](st40-late-stream-acknowledges-lost-frames.md) caused it.

**How it showed.** An area had two PMUs. One was 10 minutes ahead, and was heard 4 s before the other at the area's start. A minute later, none of the sound PMU's samples was acknowledged, although they were stored and could be replayed. The only problem reported was the other PMU's quarantine. By the code, that lasted for as long as the PMU was ahead by, up to 15 minutes.

The early PMU's first 4 s were also shown as acknowledged, 10 minutes in the future: that is [ST36](st36-future-time-is-acknowledged.md).

**Cause.** Until some stream agrees with the area's clock, frames up to 15 minutes ahead escape quarantine. `Restart` took the first of them for where the foremost stream had come, and doubted all earlier times. It kept to that after the stream has been quarantined.

**Fix.** Once any stream agrees with the clock, the doubt ends 5 s after the start, as it does for a stream that is not heard. Frames that are further ahead are quarantined from then on, and those affect no range. An earlier process that heard only the early PMU may have lost some that it had not quarantined. Their stamps were just as wrong, so no range answers for them either.

**Test.** `test_st45_*` in `tests/archive/test_late_streams.py`.

**Cost.** None was found. If no stream ever agrees with the clock, it cannot be known which is right, and the doubt stays.
