# IN27: one late or wrongly stamped datagram blinded a `udp-listen` stream

**Found by** the tester of the input fixes, a model.

**How it showed.** After one frame that was stamped an hour early, or came 7 s late, no record named a swing of 50 mHz until the next configuration frame.

**Cause.** The fix for CL15 measured each step from the previous frame, so the step back to the true time was a gap.

**Fix.** After a jump, the decoder counts frames to know where the stamps would have been. A step to within 2 s of there is no gap. Frames that were held because of a jump forward are given out then. Measuring from the newest stamp was not taken, because a clock that is set back would hide every later gap.

**Test.** `test_wrong_stamps_are_no_gap` in `tests/phasor/test_layout_changes.py`.

**Cost.** None.
