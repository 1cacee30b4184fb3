# AL2: a liar's copy of a tone hides a neighbouring swing

**Found by** the model that tested the fixes to the alarms.

**How it shows.** By copying one area's tone, a liar can hide the alarm for another area's growing swing within 0.05 Hz of it.

**Cause.** `_covers` in `gateway/alarms/minority.py` lets a confirmed alarm of a higher level stand for any claim that near, whatever its size, kind or area.

**Open.** No fix has been tried.

**Test.** `test_al2_*` in `tests/known/test_alarms.py`, which is expected to fail.
