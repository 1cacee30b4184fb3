# AL5: shelving hides an earlier swing that comes in a revision

**Found by** the model that tested the fixes to the alarms.

**How it showed.** A swing whose frames came late raised no alarm if its band had been shelved in between. And a shelving that was
renewed during an outage let the windows of that outage alarm.

**Cause.** Revisions were judged by the shelving at the newest window. A renewal replaced the shelving's start, which the fix of
GW18 had made count.

**Fix.** What a revision adds goes by the shelving at its own window's end. If it is shelved by now, it alarms only at a level
that those windows had not reached, so the swing for which an operator shelved is not told again. A renewal keeps the start.

**Test.** `tests/gateway/alarms/test_shelving.py`.

**Cost.** Such an alarm ends as `shelved` with the next window, and waits to be acknowledged. A late reading of low damping still
goes by the present shelving.
