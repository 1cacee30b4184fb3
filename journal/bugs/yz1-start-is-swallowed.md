# YZ1: a stream does not return after a hang-up

**Found by** the model that tested the last fixes of the third batch.

**How it showed.** Three mock PMUs that ignore CFG-3, and take one command for each read, sent no frame after one hang-up.

**Cause.** The fix of YR2 sent its request and START together, so such a device lost START on every connection.

**Fix.** The usual gap between commands is kept.

**Cost.** Such a device starts later by that gap.

**Test.** `test_yz1_*` in `tests/phasor/test_streams.py`.
