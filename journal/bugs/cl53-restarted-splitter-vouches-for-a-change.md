# CL53: a splitter that restarted under a raised bit had held frames stored with the wrong scale

**Found by** the model that fixed [ST47](st47-acknowledged-frames-in-memory.md), on rerunning a tester's live trial. It was a hole in the fix of [CL6](cl6-second-change-is-missed.md).

**How it showed.** A `udp-listen` station's bit was up when its splitter was killed. The new splitter held 30 s of frames, amid which the scale was doubled. All were read with the next configuration, so 8 s were stored wrongly and acknowledged.

**Cause.** A new decoder does not know the earlier configuration, so it sees no change. The area did see it, but doubted only the frames of the old configuration.

**Fix.** If the area finds that a station has changed and its bit is still up, it also quarantines the held frames that came with the new configuration. In the same trial, no frame is now wrong.

An area that has just started knows no earlier configuration either. It quarantines the frames that it held if a bit is up in them, as CL6 describes.

**Test.** `test_cl53_a_change_among_the_frames_that_a_new_decoder_held` in `tests/archive/test_second_changes.py`.

**Cost.** The held frames from after the change are quarantined too, as nothing shows where it was.
