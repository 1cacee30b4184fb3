# PC32: an area that was paused just before it read its sensors never looked at the pause's samples

**Found by** the third model that tested the core.

**How it showed.** The frames were stored, but entered no window and no waveform, so the area reported no swing of that time. It took 3 of 112 aimed pauses.

**Cause.** The frames got a time of arrival that had been read before the pause. They then seemed to have come before their own stamps, and the fix of ES9 keeps such frames out.

**Fix.** The area reads its clock again after it has read the sockets.

**Test.** `test_pc32_*` in `tests/nodes/test_area_clock.py`.

**Cost.** None.
