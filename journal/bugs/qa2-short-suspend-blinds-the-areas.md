# QA2: a short suspend of the areas' machine blinds them for up to 30 s

**It is open.**

**Found by** a model that tested wrong clocks from outside.

**How it showed.** The areas' machine stood still for 3 s, with its monotonic clock. All its areas were then silent for 19, 3 and 19 s in three pauses, where the manual promises 7. A swing of 80 mHz in the long spells raised no alarm.

**Cause.** An area's time runs on its monotonic clock. `owed_the_time` in `protocol/roster.py` tells it the time only every 30 s, unless its wall clock is wrong or it is over 4 s out of step. Meanwhile its frames seem too early, and the buffer drops them. The coordinator's ratchets also keep the old offset for 10 s.

**Not tried.** Tell the time at once when an area's monotonic clock falls back by over 0.3 s.

**Test.** `test_qa2_*` in `tests/known/test_short_pauses.py`.
