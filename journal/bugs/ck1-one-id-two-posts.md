# CK1: one change of an alarm is posted with two different bodies

**Found by** the promise rig's rule `webhook-differs`, in [the check of the redesigns](../check-of-the-redesigns.md). Release 0.6.0 did not have it.

**How it shows.** A gateway that is cut off posts `no_records`, and then loses its disk or gets an old one. Once it is back, it logs and posts that rise again under the same id, with a new time and the text "It lost its disk".
A receiver that drops repeats keeps the first, so it disagrees with the log about when the outage began. No swing's alarm is affected.

**Cause.** The fix of PC9 reserves the id in the log beforehand, but the time and the text were only on the lost disk.

**Tried.** Nothing yet. The second post could have an id of its own, as an `updated`, but the log would then lack the rise that the receiver has.

**Test.** `tests/known/test_repeated_alarm.py`.
