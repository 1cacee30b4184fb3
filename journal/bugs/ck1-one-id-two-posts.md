# CK1: one change of an alarm is posted with two different bodies

**Found by** the promise rig's rule `webhook-differs`, in [the check of the redesigns](../check-of-the-redesigns.md). Release 0.6.0 did not have it.

**How it shows.** A gateway that is cut off posts `no_records`, and then loses its disk or gets an old one. Once it is back, it logs and posts that rise again under the same id, with a new time and the text "It lost its disk".
A receiver that drops repeats keeps the first, so it disagrees with the log about when the outage began. No swing's alarm is affected.

**Cause.** The fix of PC9 reserves the id in the log beforehand, but the time and the text were only on the lost disk.

**Narrowed.** The second body says `found_later`, so its time is not taken for the true one. Whoever finds the reservation cannot know whether the rise was posted, or with which time. So each design gives something up:

| The rise that is found is | What is lost |
|---|---|
| Logged and posted under the reserved id. This was kept at first. | One id can have two bodies. A receiver that drops repeats pages once, with the true time. |
| Posted with `.again` added to its id. This was built. | After every lost disk, the log and the webhook have different ids. The rig broke `alarm-lost` and `webhook-lost` (CK4), and a receiver can page twice. |
| Logged and posted under a new id | The first post is in no log, which was PC9. |
| Logged and not posted | A receiver that was down never gets the rise. |

We had thought that only a copy of the first body elsewhere would end it. **It is fixed** by [making that copy beforehand](../one-id-one-body.md).

**Tests.** `test_ck1_*` in `tests/gateway/alarms/test_restarts.py`.
