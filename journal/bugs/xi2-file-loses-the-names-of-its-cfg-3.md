# XI2: a file loses the names of its CFG-3

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A file had CFG-2, a CFG-3 that corrects nothing, and one line. A map's row under the whole name matched nothing, with a warning, and a swing of 40 MW read 10. Release 0.7.0 read 40.

**Cause.** `_accept` in `phasor/decoder.py` drops the first CFG-3 that does not add to its CFG-2. That keeps a live stream's names as they were, but files always had the longer ones. By the code, a second CFG-3 is then taken.

**Fix.** No CFG-3 is dropped any more. One that nobody asked for, as in a file or over `udp-listen`, keeps its names. The bug came with the fix of WA5.

**Tests.** `test_xi2_` in `tests/phasor/codec/test_cfg3_names.py`.
