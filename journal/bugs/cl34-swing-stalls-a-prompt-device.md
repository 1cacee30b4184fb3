# CL34: a swing during a change stalled a device that answered at once

**Found by** the model that tested the second set of fixes to the streams.

**How it showed.** The area backed off and stopped the device, lost up to 21 frames, and named the swing 2 s later.

**Cause.** With the second fix of CL6, the frame after each answer had another line's jump, so the request looked unanswered.

**Fix.** The search for jumps is removed, since the bug that it mended was the lesser one.

**Test.** `test_cl31_*` in `tests/phasor/test_layout_changes.py`.

**Cost.** That reopened part of [CL6](cl6-second-change-is-missed.md), which was then mended in another way.
