# From a decision to the screens, the log and the webhook

It ends PC41, AL6 and PC9. [One id, one body](one-id-one-body.md) has since replaced its webhook and its reserved ids.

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

- The webhook still waits for the log, so that only one gateway posts. On slow disks it is a write behind the screens.

## The log in full, at release 0.7.0

Alarms, acknowledgements, shelving and mode identities are kept in the ledger. Screens show a change at once, and the log and the webhook follow. An operator's request is answered only once it is logged.

The log keeps 5,000 entries of up to ten changes, and older ones compressed, in 1/128 of the ledger's quota. Each gateway copies the last 200,000 changes for reports.
A gateway that starts judges the windows that none has, up to about a day back. A `blind` alarm names any others.
