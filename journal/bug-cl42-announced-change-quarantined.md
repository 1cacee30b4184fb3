# CL42: an announced change can have a minute of sound frames quarantined

**Found by** the model that tested the last fixes to the stored samples.

**How it shows.** One station of a `udp-listen` concentrator announces a new scale with its bit, and another gains a phasor meanwhile. Then 50 s more of the whole stream is only quarantined, and never acknowledged. Nothing wrong is stored.
A bit that falls and rises again between two configuration frames does the same.

**Cause.** It came with the fix of CL41. `changes.differ` marks every station as changed if the frames' size differs, and the area never sees a fall that lies between two configurations.

**Open.** No fix has been tried. Stations could be compared one by one while their number is the same. CL41's fix stays, as its bug stored wrong values.

**Test.** `test_cl42_*` in `tests/known/test_held_frames.py`, which is expected to fail.
