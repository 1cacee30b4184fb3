# CL33: late datagrams in other orders still blinded a `udp-listen` stream

**Found by** the model that tested the second set of fixes to the streams.

**How it showed.** One frame that was 5.5 s old, or several that went back by short steps, silenced the area until the next configuration frame. This was left over from IN35.

**Cause.** Only a long step back was remembered, so the step forward to the true time passed for a gap.

**Fix.** The stamp from which short steps went back is remembered until the stream has passed it. To come back there is no gap. The fix of [CL35](cl35-late-datagrams-in-any-order.md) replaced that rule with a wider one.

**Test.** `tests/phasor/test_stamps.py`.

**Cost.** None.
