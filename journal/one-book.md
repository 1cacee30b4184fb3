# The log is the only book of alarms

**The problem.** Release 0.8.0 promised that whatever a gateway had posted during an outage of the ledger would later be logged, byte for byte.
That took two outboxes on each gateway's disk, ids that were reserved in the ledger, and notes that gateways passed through the coordinators.
Five bugs were left, each of them a case in which the last copy was lost or could not be shared: RG1, AM1, BK9, ZA10 and BK14.
[One id, one body](one-id-one-body.md) tells how that design grew. This one replaces it.

**The decision.** The promise changed first. A post is valid for 55 s, and an alarm that is up is repeated every 30 s, as Prometheus does.
So nothing that is posted has to survive. Unrecorded changes stay in memory, and the records that fill the gap raise the logged alarms.
[`one-book-rig.patch`](one-book-rig.patch) has the changed rules of the rig that checks the promises from outside.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a repeat? | The alarm's last post again, under the same id. A receiver of 0.8.0 drops it. | A new kind of post would page such a receiver twice a minute. |
| How long is a post valid? | 55 s, which leaves 25 s for further tries, and ends a lost alarm within a minute. | Prometheus allows four periods, which would be two minutes. |
| Who repeats? | Every gateway. | A leader would need the ledger, and repeats matter most without it. |
| One cursor, or one for each alarm? | One for each alarm, which the log's notes of delivery already were. | With one cursor, a post that the receiver cannot read would hold up every later emergency. |
| Does an unrecorded post share its id with the logged change? | No. So a swing of an outage is posted as `raised` twice, usually under one alarm's id. | If the records disagreed with the copy of the judge, a receiver would drop a logged change that it needs. |
| Does `no_records` share its id? | Yes, since the gateway that posted it logs the very same change. | A second id would page twice for every outage. |
| How does an outage reach the log if its gateways die? | A record that was decided 14 s late or more says so. | Reserved ids did it, at a write to the ledger every 10 s by each gateway. |
| When does an unrecorded alarm lapse? | Once the records are 12 s past the outage, if the log does not have it up. | At once: if the coordinators had restarted, the swing would have no alarm for some windows. |

**What it costs.** A gateway that starts during an outage no longer gets the logged alarms and the shelving from the coordinators. The rig's plan `long` found one that paged a swing a second time. So it now reads them from a member without a quorum, and only one that reaches no member raises a second alarm, or a shelved one (OB1).
Gateways that hear different windows may each raise their own. Both errors page someone who need not have been paged, and neither hides a swing.
A receiver that ignores `valid_until` keeps an unrecorded alarm for ever if its gateway dies in the outage.

**Wrong guesses.** A receiver that simply takes every post as the alarm's state seemed enough. But a gateway that is cut off repeats an alarm that the other has ended.
So a receiver ignores a repeat that a later logged change has replaced. That in turn would hide an alarm that a restore brings back, so the first record after a loss restates every alarm that is up.

## Two gaps in promise 61

**A blackout was missing from the log.** A late record logged an outage only if no `no_records` was up. But after a blackout the restarted gateways raise their own, from the restart on, and that stood for the whole span.
Now an alarm stands for an outage only if it rose within 16 s of the outage's first window. A gateway's own alarm also goes into the log together with that record, so that its death just afterwards loses nothing.

**`/healthz` failed with no alarm up.** The alarm went by the records that arrived, and `/healthz` by those that were judged. Both now ask the same question.
Taken strictly, that would page someone at every routine restart, since a gateway first judges the last hour, which is 2,400 records at about 4 ms each. So a gateway that starts with records arriving has 60 s, but only while another is serving.

**The test that timed out.** `test_an_acknowledgement_stands_when_a_gateway_restarts_during_a_long_swing` has no race. It judges 2,450 records twice, which takes 22 s on a shared core, and each wait had 30 s in all. The wait now goes by progress.

**A slow test that failed now and then had a real hang behind it.** `/v1/flows` and `/v1/report` read the ledger's first record, by a call that waits out an outage. That record stays in memory for only a few seconds, so the test usually passed, and a user without a ledger got no answer at all.
With six copies of `test_no_route_gives_a_stale_figure_*` on three cores, nine runs of twelve hung. The survey now remembers that record's time, and answers 503 if it cannot read it in 3 s.
