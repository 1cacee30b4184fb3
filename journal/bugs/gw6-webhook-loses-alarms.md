# GW6: the webhook lost alarms when its receiver restarted

**Found by** the model that reviewed the gateway's code, and the one that checked clients' requests (PC16).

**How it showed.** After three answers of 503, an alarm's next change overtook `raised`, which was then given up. An event on
which the receiver hung up blocked all others. Only 200 events waited, and one liar's could push out an honest area's.

**Cause.** Every error was taken as a refusal of the event, and no answer as a failure of the whole receiver.

**Fix.** Each alarm's events wait in a line with its own back-off. No connection, no answer, 408, 429, 502, 503 and 504 mean that
the receiver is down, and nothing passes. Any other failure may be the event's fault. From the third, the next change is tried
right after it, and the event is given up only if it is refused again after that one was taken.

What is owed is now every event in the log without a note of delivery. A snapshot's 200 only add to that, and give each area a
share. A snapshot that outgrew its entry would have stopped the log for good, so it now leaves out those 200, or is itself left
out.

AL1 and AL6 have since replaced this rule for which event may pass.

**Considered and rejected.** If nothing ever passed, a receiver that cannot read `acknowledged` would never hear that the alarm
escalated.

The list of ended alarms that nobody has acknowledged gives each area a share in the same way.

**Test.** `tests/gateway/alarms/test_webhook.py`.

**Cost.** A receiver that answers 500 or 404 while it restarts, and comes back between two tries that are milliseconds apart, gets
one event out of order. The log is still finite: a gateway that starts finds the events of its last 5,000 entries, and 200 older
ones. After an upgrade, events that 0.5.0 dropped from a full queue are sent if the log still has them.
