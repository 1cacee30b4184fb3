# TC3 and TC4: a pair's replay flickers between the halves' readings

**Found by** the model that tested the operator's tools.

**How it showed.** While only one half had a map that reversed a current, a replay jumped between +300 and -300 MW 29 times in 39 s (TC4). While only one was upgraded, and so read a correction in CFG-3, it jumped between 300 and 315 MW (TC3). `analyze` found an oscillation of 0.5 Hz in each.

**Cause.** Of two equal frames, `archive/reader.py` gave the one that had arrived first, with that half's configuration and map.

**Fix.** Where a stream's configurations are not read alike, the first half's frames come first. The reading then changes when that half's does. Frames that only the standby has, or is surer of, are still read as the standby read them.

**Test.** `test_tc3_tc4_*` in `tests/archive/test_pairs.py`.

**Cost.** None was measured.
