# YS3: a range passes a late stream that is briefly silent

**Found by** the model that tested the fixes to the samples.

**How it showed.** A stream that was 70 s late was silent for 10 s, and then its area was cut off and lost. A replay of the acknowledged range lacked 17 s of received frames, and exited with 0.

**Cause.** `archive/packer.py` stops waiting for a stream after 7 s of silence, and the range jumps ahead by its whole lag.

**Open.** No fix has been tried. A longer wait would delay the ranges whenever a stream fails.

**Test.** `test_ys3_*` in `tests/known/test_samples.py`, which is expected to fail.
