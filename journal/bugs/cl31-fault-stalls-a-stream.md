# CL31: a fault on the grid stalled a stream whose change bit was up

**Found by** the model that tested the second set of fixes to the streams.

**How it showed.** A device that answers in 6 s lost half of a swing's frames, and the swing was named 12 s later. Noise of 0.3% alone silenced up to 10 windows of 11.

**Cause.** The second fix of CL6 took any jump of 1% for a change, held the stream until an answer came, and stopped the device after 5 s.

**Fix.** The search for jumps is removed, since the bug that it mended was the lesser one.

**Test.** `test_cl31_*` in `tests/phasor/test_layout_changes.py`.

**Cost.** That reopened part of [CL6](cl6-second-change-is-missed.md), which was then mended in another way.
