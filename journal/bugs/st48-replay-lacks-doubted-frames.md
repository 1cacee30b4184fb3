# ST48: a replay of an acknowledged span lacked doubted frames, and did not say so

**Found by** the tester of the sample archive, a model.

**How it showed.** A PMU that was 8 s late changed its scale twice under one bit. A replay of 10 acknowledged seconds gave 181 of its 300 frames with no warning, and `--quarantined` found none. Behind a restarted splitter, 900 frames were left out so.

**Cause.** Frames with no configuration counted for the ranges by their stamps, but were filed and looked up only by their arrival.

**Fix.** Their batch now also spans the seconds in their headers, from 190 s before their arrival to 5 s after it (`archive/quarantine.py`). The warning and the quarantined replay go by those seconds as well as by the arrival.
In the tester's live cases, each replay now warns, and the two replays together have all 300 frames.

**Limit.** Frames whose stamps are outside those bounds are still found only by their arrival. 190 s is the 60 s for which a range waits for a late stream, and 130 s of waiting for a configuration.

**Test.** `test_st48_*` in `tests/archive/test_held_frames.py`.

**Cost.** Quarantined replays of two spans can give the same frame, one by its stamp and one by its arrival. No format has changed.
