# CL38: after a change, a TCP device was not asked again for 20 s

**Found by** the tester of the streams and the sample archive, a model. It was a hole in the fix of [CL6](cl6-second-change-is-missed.md).

**How it showed.** A device that answers at once changed its scale, and was next asked for its configuration 20 s later, although its bit was up. Nothing was acknowledged meanwhile, and a second change went unseen for 13 s.

**Cause.** After a new configuration of the same frame size, the decoder waits for one more frame before it takes the bit for up. If the link chose its sleep before that frame came, it chose the long one, and nothing woke it.

**Fix.** A read that finds a bit newly up wakes the link.

**Test.** `test_cl38_a_device_is_asked_again_if_its_answer_comes_between_frames` in `tests/archive/test_doubts.py`.

**Cost.** One more wake for each change.
