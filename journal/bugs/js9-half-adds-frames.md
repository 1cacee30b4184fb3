# JS9: a lying half can add frames

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** A lying half of a pair can add frames under a new stream's or station's name. Replays give them as the area's own, with no alarm.

**Cause.** `differing` compares only what both halves have.

**Fix.** It is open. A replay could check stream names against the configuration, and say which frames only one half had.

**Test.** `test_js9_*` in `tests/known/test_samples.py` is expected to fail.
