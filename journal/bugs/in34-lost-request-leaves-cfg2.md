# IN34: one lost request leaves a stream on CFG-2, and on the wrong phasor

**Found by** the second tester of the input fixes, a model. Its rank is 2.

**Promise.** The area reads the positive sequence, and replays in CSV give the true samples (P5).

**Steps.** A `udp` device has a zero and a positive sequence, which only its CFG-3 tells apart. Its configuration changes, and its change bit is up for 9 s. The first request after the bit falls is lost. From then on, the replay gives the zero sequence's 300 V and its angle for a true 200 kV, and the station's name is cut to 16 bytes.

**Cause.** After the change, the decoder knows only the CFG-3. The area's second try asks for CFG-2, which counts as another layout, so the true CFG-3 is marked as superseded. When the area next asks for CFG-3, it disbelieves the answer, and asks again for CFG-2. `_may_have_cfg3` then stays false, so CFG-3 is not asked for again. The mark came with the fix for IN25.

**Repeats and control.** 3 of 3 runs of `up`. With no lost request, the replay is right. Release 0.5.0 does not have it.

**Fix.** A new CFG-2 no longer takes the place of a CFG-3. The frames wait, and the area goes on asking for both. Only the third such CFG-2 in a row is taken, since the device may have given CFG-3 up. The area then asks for CFG-3 again (IN55). Mending only the mark was not taken, because the frames until the next answer would still have had the wrong phasor. A `udp-listen` stream, whose next configuration may be a minute away, waits only if it needs CFG-3.

**Test.** `test_a_lost_request_does_not_put_a_stream_on_cfg2` and the test after it in `tests/phasor/test_stream_faults.py`.

**Cost.** If a device gives CFG-3 up at a change, without a break in the connection, its frames wait for about 8 s. A `udp-listen` stream waits for two more configuration frames.
