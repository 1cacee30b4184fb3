# AL1: an event that gets 502 holds up its alarm's emergency

**Found by** the model that tested the fixes to the alarms.

**How it showed.** A receiver whose proxy answered 502 to `acknowledged` never heard that the alarm became an emergency.

**Cause.** The fix of GW6 took 408, 502 to 504 and timeouts as proof that the receiver was down, so nothing passed such an event.
A status cannot tell that.

**Fix.** Only no connection and 429 are sure not to be the event's fault. After any other failure the gateway looks for evidence.
If the receiver takes other events, or a repeat of one that was delivered, between this event's failures, the event is at fault
and the next change passes it.

**Test.** `tests/gateway/alarms/test_webhook.py`.

**Cost.** A receiver may get a few repeats. An emergency behind such an event waits for that event's next try, which is up to 15
s, and for three more. A receiver that fails on every repeat and on one event holds an escalation for five minutes. One that
answers 429 to one event for ever still blocks that alarm.
