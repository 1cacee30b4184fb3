# CL32: one station's change bit overloaded the reader of a large stream

**Found by** the model that tested the second set of fixes to the streams.

**How it showed.** With 300 stations at 120 frames a second, the splitter went from 5% of a core to 99%, and lost up to a third of the frames.

**Cause.** The second fix of CL6 decoded the last second again for each datagram.

**Fix.** The search for jumps is removed, since the bug that it mended was the lesser one.

**Test.** `test_cl31_*` in `tests/phasor/test_layout_changes.py`. It shows that the search is gone, as the tests time nothing.

**Cost.** That reopened part of [CL6](cl6-second-change-is-missed.md), which was then mended in another way.
