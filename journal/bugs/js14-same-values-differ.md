# JS14: halves with the same values are said to differ

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** If a pair's halves get the same values with another time quality, `halves_differ` rises, and a replay fails unless it names a half.

**Cause.** `_disagree` compares whole frames.

**Fix.** Frames are compared without the time quality's code, if that says 10 ms or better and the checksum is right. A replay gives the one that arrived first, and `--half` still gives each. A worse code or another leap-second flag changes how the samples are used, so those still differ.

**Test.** `test_js14_*` in `tests/archive/test_pairs.py`. The earlier test left the changed frames with wrong checksums, which must still count as different.

**Cost.** Such a pair still stores its frames twice.
