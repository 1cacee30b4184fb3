# One id, one body

It ends CK1, CK4 and CK5, and leaves [AM1](bugs/am1-outbox-lost-with-its-disk.md). The promise rig [found them](check-of-speed.md), as breaches of its promises 57, 58, 60 and 61.

All three had one cause: a post was not always a change of the log. Now it is. What is told before the log can take it waits in an outbox on the gateway's disk, and is logged byte for byte.

## `no_records`

Whoever finds a reservation cannot know whether its rise was posted. [Four designs](bugs/ck1-one-id-two-posts.md) each gave something up for that. Only a rise that can be made again, to the byte, gives up nothing.

| The ledger holds | Trouble |
|---|---|
| An id, in the log | The time and the text were only on the lost disk. An old disk also used the id twice, so a receiver dropped a real alarm. |
| The whole rise, once | Its time could be weeks old. |
| The whole rise, renewed in the log | A renewal every 10 s from two gateways would push out the log's 5,000 entries in seven hours. |
| Its time, renewed every 10 s under a key of its own | Chosen. The rise follows from the gateway's name and that time, so `raised_at` can be 10 s early. A problem with the clock follows as `updated`. |

A write can be taken and not answered. So a renewal writes both times, switches, and then writes the new one alone. If the link breaks between, a lost disk gives one needless alarm.
Only the process that made a reservation uses it. One that starts during an outage takes a fresh id, since its disk may be old.

## Unrecorded alarms

We had meant to give them the id that the records would give later. That fails, since two gateways hear different coordinators, and would post one id with two bodies.
So each gateway's has its own id. The first record after the outage has them logged, before it is judged. Each then gets `updated` and is its swing's alarm, or `lapsed` if the log has one for that swing.
The judge ends no alarm on a record that is older than the alarm's last change, or the calm start of the gap would clear it. So one that a wrong clock dated ahead lapses at once.

## The webhook

No status tells a receiver that is down from one that cannot read a change. [The design without probes](alarm-delivery.md#the-webhook) guessed, and then repaired a wrong guess out of order. So the probe of 0.6.0 is back: a repeat of a post that was taken.
A change is carried only after three refusals while the receiver was up, or three answers of 400 or 422. That post has an id of its own, and nothing follows it out of order, so `.again` is gone.
The test with a flaky receiver showed that a carrying change must be repeated with what it carried. Alone it has another id, and would page twice.

## Open ends

- In an outage, each gateway pages for a swing. One that also ends within the outage gets a further alarm, marked late, from the records.
- An escalation carries without evidence after five minutes, or if nothing was ever delivered. A receiver that comes back just then, and ignores `earlier`, gets the escalation without the rise.
- A disk that is put back from within an earlier outage still has that `no_records` in its outbox. If the ledger is down again, the gateway shows it, and posts no new one.
