# TA2: `status --wait` passes while a standby lacks a stream

**Found by** the model that tested the operator's tools.

**How it showed.** A standby had had no frame of one of its two streams for 45 s, and the wait exited with 0. Once the first half's machine was stopped, all 360 frames of that stream were lost, inside an acknowledged range.

**Cause.** `_unready` in `cluster/readiness.py` looks only at `absent_half`, and `Pair.closed` in `protocol/pairs.py` calls a half sound if it has any samples.

**Fix.** A coordinator names in `short_half` the half that has the whole window of fewer sensors, and the wait fails while there is one. Counting it as `absent_half` would have raised `half_lost` for 20 s after each new connection of a stream. The cost is that a wait lasts a window longer after a break in one half's stream.

**Test.** `test_ta2_*` in `tests/cluster/test_readiness.py`.
