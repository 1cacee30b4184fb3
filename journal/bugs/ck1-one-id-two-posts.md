# CK1: one change of an alarm is posted with two different bodies

**Found by** the promise rig's rule `webhook-differs`, in [the check of the redesigns](../check-of-the-redesigns.md). Release 0.6.0 did not have it.

**How it shows.** A gateway that is cut off posts `no_records`, and then loses its disk or gets an old one. Once it is back, it logs and posts that rise again under the same id, with a new time and the text "It lost its disk".
A receiver that drops repeats keeps the first, so it disagrees with the log about when the outage began. No swing's alarm is affected.

**Cause.** The fix of PC9 reserves the id in the log beforehand, but the time and the text were only on the lost disk.

**Fixed.** The log still gets the rise under the id that the receiver may have had, and its alarm says `found_later`. The webhook posts that one with `.again` added to its id, so no id has two bodies.
Not posting it would lose the rise for a receiver that was down during the outage. A new id in the log would leave the first post in no log.

**Test.** `test_ck1_*` in `tests/gateway/test_alarm_restarts.py`.
