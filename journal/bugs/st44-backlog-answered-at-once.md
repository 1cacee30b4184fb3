# ST44: after the stores paused, stored samples were never acknowledged

**Found by** the model that tested the third set of fixes to the samples.

**How it showed.** After the stores were paused for 80 s, the acknowledged ranges had a gap of 48 s, although its frames replayed. The fix of CO4 caused this.

**Cause.** An area keeps the claims of its last 40 answers, and told the stores only after a whole bunch of answers. Since CO4, more than 40 batches can be under way.

**Fix.** It tells the stores after every 20 answers at the latest.

**Test.** `test_st44_*` in `tests/archive/test_expired_ranges.py`.

**Cost.** One more message for every 20 batches of a backlog.
