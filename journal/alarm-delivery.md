# From a decision to the screens, the log and the webhook

It ends PC41, AL6 and PC9.

## Screens ahead of the log

The judge waited for each write to the ledger, and every screen waited for the judge. On slow disks the outputs were blank for a tenth of the time (PC41). The log must still give all gateways one history, and never lose an acknowledgement.

| Design | Trouble |
|---|---|
| Outputs read unjudged records | It was tried for 0.6.0, and gave an old level under a fresh age (PC57). |
| Queue the changes, and merge them with what others log meanwhile | A change carries its whole alarm, so it would undo an acknowledgement, and each kind of change would need a rule for merging. |
| Two judges, one for the screens and one for the log | Twice the work and memory for every record. |
| Keep a shallow copy of the judge for each record that changes something, and decide again on the log's book when writing | Chosen. The log's rule is as before. Only records with changes are judged twice. |

The copy must include each swing's totals as they were. Otherwise a later record could give the logged alarm another kind or frequency, and so another id, than the one that was shown.
`test_two_slow_gateways_log_what_one_prompt_judge_would` holds the writes back at random, and compares the log with a judge that never waited. An operator's request first writes what waits, so it names an alarm that the log has.

With syncs of 0.42 s under 40 areas of `hostile`, the overview had no current record in 6 of 392 readings in 0.6.0, and in none of 392 now. Each was run once, for 100 s.
Under 79 random faults on 40 areas, an outside check of what clients saw found no breach of its rules for alarms, acknowledgements, shelving, events or the webhook.

## The webhook

0.6.0 posted single changes, and probed the receiver to tell a bad change from an outage. One order of events always lost (AL6), as a sender of single changes must give up promptness, a change or the order.
A post that carries the untaken changes gives up none, and 228 lines became 130.

- Merging always would be simpler, but a receiver that reads only `event` would miss `raised` whenever two changes came together. So posts are merged only after a failure.
- A model that reviewed it saw that a receiver which refuses a large post would then get nothing more of that alarm. Every other try is therefore of the oldest change alone.
- The first version counted a carried change as delivered. The promise rig's receiver, which follows 0.6.0's manual, then missed `raised` after a single failed post. Now each retry begins with the oldest change,
  so a receiver that has come back gets single changes. If the merged post is taken all the same, each carried change gets three more tries alone, and the newest follows again as in 0.6.0.

## No copies of `no_records`

Coordinators and stores kept copies of a `no_records` that the ledger could not take, and a gateway that reached none of them still lost it with its disk (PC9). But the reserved id already says that the alarm may have risen.
Its rise now has an id without a time, so whoever finds the reservation logs the same change that the receiver may have had. The alarm ends only through the log, and only once the next id is reserved, so every rise but a gateway's very first has one.
That also ended the amending of a `cleared` that an acknowledgement had overtaken.

## Open ends

- After a lost disk, the logged rise has the time at which it was found, and is posted again with that time under its old id. The copies had kept the true time.
- A gateway that has never reached the ledger, or that loses its disk twice in one outage, has no reserved id for its alarm.
- The webhook still waits for the log, so that only one gateway posts. On slow disks it is a write behind the screens.

## The log and the webhook in full, at release 0.7.0

### Storage

Alarms, acknowledgements, shelving and mode identities are kept in the ledger. Screens show a change at once, and the log and the webhook follow. An operator's request is answered only once it is logged.

The log keeps 5,000 entries of up to ten changes, and older ones compressed, in 1/128 of the ledger's quota. Each gateway copies the last 200,000 changes for reports.
A gateway that starts judges the windows that none has, up to about a day back. A `blind` alarm names any others.

`no_records` is shown and posted even with no quorum. If its gateway then loses its disk, or is gone for 30 minutes, it is still logged and ended. It then has `found_later`, and its `raised_at` is when it was found.

### The webhook

Each change is posted: `raised`, `escalated`, `updated`, `eased`, `cleared`, `lapsed`, `shelved` or `acknowledged`. `updated` brings another kind, frequency or source, or a doubled size.
Follow an alarm by its `id`, since its `kind` can change. `GET /v1/alarms` has the newest figures.

```json
{"type": "alarm", "id": "low_damping-1799103462-573.raised.1799103462", "event": "raised", "at": 1799103462,
 "alarm": {"id": "low_damping-1799103462-573", "kind": "low_damping", "level": "alert", "title": "Low damping",
           "runbook": "low-damping", "event": "1799103458-573", "frequency_hz": 0.573,
           "text": "Low damping: 0.57 Hz, 15.9 mHz, damping 4.0% (3.1 to 4.8%).", ...},
 "earlier": []}
```

A post counts once it gets a 2xx within 3 s. Otherwise it is tried again after 0.5 s, and then at up to 15 s. Each try posts the alarm's oldest untaken change alone.
If that has failed three times and later ones wait, the newest is posted too, with up to 49 others in `earlier`, oldest first. If you take that, each of those gets three more tries alone.
The newest then comes again, with `.again` added to its id, so the last word is always the newest and you may ignore `earlier`.

One gateway posts, and the other takes over after 8 s, so drop repeats by `id`, which is also the `Idempotency-Key` header.
A running gateway keeps 50,000 undelivered changes. One that starts finds those of the last 5,000 entries, and 200 older ones.

Every machine has the cluster's configuration, so keep secrets out of the URL. Put a bearer token in `webhook_token_file` on the gateways' machines.
