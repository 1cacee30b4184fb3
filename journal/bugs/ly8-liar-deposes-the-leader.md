# LY8: one liar has a healthy leader deposed

**Found by** the model that tested lying areas.

**How it showed.** One liar of ten areas claimed a million sensors, and reported on time to only one coordinator. The lead changed 17 times in 36 windows. No window was missed.

**Cause.** By the code, `set_waits` in `protocol/roster.py` gives the liar 0.3 s, and `Attempt._step` adds 0.08 s. A follower that has its report takes over after 0.35 s.

**Fix.** The leader's beats already said when it lacked more than f reports. They now tell of each of its timed waits for reports, and a follower counts that as progress. Each such wait is bounded, and none counts if over 2f areas are missing.

**Test.** `test_ly8_*` in `tests/protocol/test_liars_and_leaders.py`.
