# PC26: a gateway that starts alone sends its wrong clock as the cluster's time

**Found by** the model that tested the clients and connectors.

**How it showed.** A gateway started 40 s slow and cut off from every other node. For 7 s its heartbeats and its C37.118 frames were 40 s behind. No figure was served as current.

**Cause.** It has only its own clock then, and a frame did not say so.

**Fix.** While the time is in doubt, each frame has the time quality `0xF`, which the standard gives for a clock that is not reliable.

**What cannot be fixed.** The time itself cannot be right: with no other node to hear, a gateway whose clock is 40 s slow sees just what a true one saw 40 s earlier. The stream says so already. This doubt lasts from the gateway's start, so every client that connects during it is sent `overdue` with the reason `time_in_doubt` together with its first heartbeat. The late estimate that followed is PC29.

**Test.** `test_pc26_*` in `tests/gateway/outputs/test_c37_output.py`.

**Cost.** A receiver may discard such frames. Their stations are all invalid, but their alarm bits are not.
