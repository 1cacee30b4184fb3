# QG3: a load's short pulses are mended away

**Found by** a model that reviewed [the mending of a limit's signal](ni3-lost-currents-pass-a-limit.md), before it was released.

**How it showed.** A load drew 100 MW for 0.1 s, twice a second. Its limit read 0.1 MW in place of 49, and no alarm rose.

**Cause.** Anything that lasts up to three frames was mended as a spike.

**Fix.** A limit keeps its spikes if there are six or more, they last 1.5 frames on average, and three quarters of their gaps are equal to within a frame. None of 300 signals with random spikes passed that test.

**What it costs.** Faulty values that last two frames and keep a beat count as a load. Pulses of one frame, and short ones with no beat, are still mended. The detector mends all of them, as it did before.

**Tests.** `test_qg3_*` in `tests/alarms/test_limits_on_streams.py`.
