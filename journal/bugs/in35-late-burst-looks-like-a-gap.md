# IN35: a burst of late datagrams still blinds a `udp-listen` stream

**Found by** the second tester of the input fixes, a model. Its rank is 2.

**Promise.** A swing is named, on poor streams too (P6).

**Steps.** A device sends its configuration each minute. Five seconds of its datagrams come again, 10 s late and in a burst. Or two frames in a row have different wrong stamps. A swing of 50 mHz follows, and 0 of 16 records name it.

**Cause.** The fix for IN27 counts frames to know where the stamps would have been, but a burst takes no time. A second wrong stamp also overwrites `_left_s`. Either way, the return to the true time is a gap, and frames wait for the next configuration.

**Repeats and control.** 2 of 2 runs of `up` for each form. With no stray frames, or a burst of 3 s, all 16 records name the swing. Release 0.5.0 does not have it.

**Fix.** `phasor/stamps.py` remembers where the stamps left off at each jump, and not only at the last. To come back to any such place is no gap, whether the frames in between took their time or none. A return that takes no time must be later than every frame that waits, or one straggler from before a true outage would release the frames after it. Going by arrival times alone was not taken, because an area that was paused sees an outage only in the stamps.

**Test.** `test_several_stray_frames_are_no_gap` and the test after it in `tests/phasor/test_stream_faults.py`.

**Cost.** None. A stream still waits for its configuration after a burst of over 2 s of extra frames, if one of them is stamped in the future.
