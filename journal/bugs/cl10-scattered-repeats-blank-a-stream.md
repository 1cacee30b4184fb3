# CL10: scattered repeats of a timestamp blank a stream

**Found by** the model that tested the clients and connectors.

**How it showed.** One repeated timestamp in each second blanks a whole stream, and hides its swing.

**Cause.** `_continuous_from` in `phasor/track.py` takes 15 clashes anywhere in the span for a step of the clock.

**Fix.** Half a second of clashes is a step only if they lie within 2 s. An unbroken run was not asked for, because a lossy stream's step has holes.

**Test.** `test_scattered_repeats_of_a_timestamp_cost_only_their_own_frames` and the test after it in `tests/phasor/test_stream_faults.py`.

**Cost.** None. A stream that repeats a quarter of its stamps, and so spoils half of its samples, is still blank.
