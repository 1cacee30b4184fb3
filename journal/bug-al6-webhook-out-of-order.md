# AL6: a receiver that recovers gets raised after cleared

**Found by** the model that tested the fixes to the alarms.

**How it shows.** A webhook receiver that recovers from errors can get `raised` after `cleared`.

**Cause.** Since the fix of GW6, events that were passed over are sent again after a later one was taken.

**Open.** No fix has been tried.

**Test.** `test_al6_*` in `tests/known/test_alarms.py`, which is expected to fail.
