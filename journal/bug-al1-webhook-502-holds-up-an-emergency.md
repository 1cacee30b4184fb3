# AL1: an event that gets 502 holds up its alarm's emergency

**Found by** the model that tested the fixes to the alarms.

**How it shows.** If the webhook's receiver always answers 502 to one event, it never hears that alarm's later changes, even an emergency.

**Cause.** The fix of GW6 brought it. 408, 429, 502 to 504 and timeouts always count as a receiver that is down, and only a refused event is passed over.

**Open.** No fix has been tried.

**Test.** `test_al1_*` in `tests/known/test_alarms.py`, which is expected to fail.
