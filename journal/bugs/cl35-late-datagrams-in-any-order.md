# CL35: two late datagrams, the older first, still blinded a `udp-listen` stream

**Found by** the third tester of the clients and connectors, a model.

**How it showed.** A frame that was 10 s old came again, and then one that was 4 s old. The area was silent in 18 of 21 windows, until the next configuration frame. IN27, IN35 and CL33 were other orders of the same kind.

**Cause.** The step between the two late frames was a gap, and a return was looked for only at long steps. Each earlier fix had remembered one more kind of step.

**Fix.** `phasor/stamps.py` keeps the stream's front, which is the highest stamp that it has reached without a jump. A frame within 5 s of the front is never a gap, and ends a wait unless a waiting frame lies beyond a gap from there. The order of the late frames therefore does not matter. This replaces CL33's rule. After 120 s of frames that are all far from the front, the clock is taken to have been set.

Of 20,000 random mixes of late frames, 7,078 left the stream waiting before this fix, and none after it. A true gap of 7 to 30 s that followed was taken for a return in 125, against 438. Those look like a clock that was set back and put right. A live area also goes by the silence, and so waits for a configuration all the same.

**Test.** `test_cl35_*` in `tests/phasor/test_layout_changes.py`.

**Cost.** None was found.
