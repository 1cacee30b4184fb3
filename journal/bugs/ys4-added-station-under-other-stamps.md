# YS4: a forged station passed under other stamps

**Found by** the model that tested the fixes to the samples.

**How it showed.** A half added a station, and stamped its frames 20 microseconds later. A replay gave that station with no warning.

**Cause.** `archive/additions.py` compared stations only under equal stamps.

**Fix.** A frame whose stamp only one half has is compared with the frames of the other just before and after it, if those are at most 2 s apart. A longer gap is part of what is open in JS9.

**Test.** `test_ys4_*` and the next in `tests/archive/test_pairs.py`. The live case was not run again.
