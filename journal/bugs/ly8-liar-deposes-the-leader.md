# LY8: one liar has a healthy leader deposed

**Found by** the model that tested lying areas.

**How it showed.** One liar of ten areas claimed a million sensors, and reported on time to only one coordinator. The lead changed 17 times in 36 windows. No window was missed.

**Cause.** By the code, `set_waits` in `protocol/roster.py` gives the liar 0.3 s, and `Attempt._step` adds 0.08 s. A follower that has its report takes over after 0.35 s.

**Fix.** It is open. Let a follower allow for the longest that the leader may wait.

**Test.** `test_ly8_*` in `tests/known/test_records_leader.py`.
