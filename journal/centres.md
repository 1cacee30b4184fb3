# Two control centres

It ends US5. [The manual](../docs/deployment.md#two-control-centres) has the rules.

## The problem

Release 0.6.0 accepted two sites without a word. When the one with most ledger members was lost, every window was overdue, alarms and `acknowledged` answered 503,
and the way back took two spare machines and `recover --accept-loss`. A witness did not help the samples, since two stores of one site could acknowledge them.

## Records

etcd commits on any majority. That can be one centre and the witness. With four members it can also be one centre alone, while a member of the other rejoins and only three vote.
We first took two members in each centre to be enough by themselves, and found that case by reading the rejoin.

| Option | Verdict |
|---|---|
| Two members and one, with the lone one promoted | It lacks the newest records. `init` warns of that layout. |
| Delay the witness's answers, so that majorities span both centres | It needs a proxy, and fails whenever the witness leads. Not built. |
| Make the coordinator wait for both centres | Gateways follow etcd, and would publish first. |
| **Hold each of etcd's answers back until both centres have its revision** | Chosen. It is one place, `ledger/centres.py`, and holds whoever votes. |

A member applies an entry only once it has synced it, so its revision shows what is on its disk. Revisions are compared only within one [generation](start-gate.md#generations).
A gateway already watches every member, so its stream waits only for the far member's own report.

With a witness, the wait ends after 0.5 s. No agreement is needed, because every majority spans two sites. With none, it ends only by a mark in the promoted centre's own ledger.
Coordinators wait there too. So a centre that was not promoted can hold at most one append that the other lacks, on which nothing builds, and the usual [rule for replacing a copy](start-gate.md#replacing-a-copy) lets it rejoin.

## Promotion

`ledger promote` is `ledger lost` for the other centre, and then the start alone that `recover` makes. Each published record is on one of the centre's two disks, so the better log has them all.
It begins a generation, but marks no loss, so the gap is filled in order.

The second centre is promoted on the operator's word that the first has stopped. The first could later start again behind a cut, and be promoted unaided, with nobody having lied.
So it may go unaided only if one of its keepers has run since it last had a quorum.
For that, a member's rejoin itself removes the other centre's mark. At first the keeper's upkeep did so a second later, and a cut in that second could have left both centres publishing.

### Changing the first centre

A **choice** is `first_centre` with the version that last changed it. A keeper restarts when its choice changes, and no machine's settings go back. A centre may go unfenced only if all its keepers have one choice, which names it,
and one of them has had **consent** since it started: a keeper of the other centre answered, and every keeper that answered had that same choice.

Suppose that both may go. Their choices name different centres, so one is later. The centre with the later choice heard a keeper of the other report it. That keeper cannot now have the earlier one, so its centre may not go.
[BK6](bugs/bk6-both-centres-publish.md) has the options that were rejected.

## Samples

| Option | Verdict |
|---|---|
| Each area falls back to one centre after a timeout | In a cut both centres acknowledge. Neither can then say what is acknowledged, so both must answer 503. |
| A centre goes on alone while its ledger member has a quorum | Both have one if the witness leads and only the link between them is cut. |
| A lease on going alone | It rests on clocks, which a paused machine breaks. |
| **Marks in the ledger on the stores that are behind** | Chosen. |

Only the last was built. A store says that it wants to be alone before it writes the marks, and is alone only once they are written. A marked store reads its mark, and then polls the others.
It removes that very revision of the mark once all but one machine have said that they are not alone, and it has copied what they had then. Going alone again writes a new revision.
An acknowledgement needs two machines that are alone, so one of them was copied after it. A reader likewise does without the other centre only on the word of two.

Two faults showed only on real nodes, and the first drill passed in spite of one of them, because everything was acknowledged once the centre was back.

- A batch that both surviving stores had synced before they went alone was never looked at again. A store's change now counts as a new link.
- A standby with one home store in the surviving centre waited for a second without dialling it. Two areas of ten had 31 s unacknowledged.

## Unrecorded alarms

A swing used to escalate the alarm `no_records`, and only while the time was not confirmed. That needed the alarm log, had one level, and showed no swing.
Coordinators now pass on the refusal that will later fill the gap, and a second judge reads it with a copy of the book, so limits and shelving apply. That serves both cases.
These alarms are not logged, since every gateway has its own, and the filled gap raises the logged ones. So a webhook hears of such a swing from each gateway, and once more afterwards.

## Results

Each drill has four faults. They ran on a busy machine, with no delay between the sites.

| Drill | Areas | Cores | Worst delay | Result |
|---|---|---|---|---|
| `witness`, seed 0 | 12 | 2 | 1.3 s | Passed |
| `no-witness`, seed 0 | 12 | 2 | 17 s | Passed |
| `witness`, seed 7 | 40, with standbys | 4 | 2.2 s | P1 to P7 held, and every sample was acknowledged. It failed, since one pair was silent in one window. |
| `no-witness`, seed 7 | 40, with standbys | 4 | 22 s | Every sample was acknowledged. It failed P6, since one window lacked the 5 mHz swing of a pair that was silent in it. |
| `witness`, seed 7, later code | 40, with standbys | 4 | 1.8 s | It passed on four cores of its own, once the drill judged a pair by [one voice](check-of-continuity.md). No window was lost. |
| `no-witness`, seed 7, later code | 40, with standbys | 4 | 21 s | It passed in the same way. |

Both silences came in the second in which a cut healed. In the first, the half that was not cut off sent no report in time. In the second, both halves had sent one.
Waiting for both centres raised the median time from an append to a gateway's stream from 5.8 to 7.4 ms to 8.3 to 10.6 ms, in three alternating pairs of 40 on loopback.

## Open ends

- An unrecorded alarm cannot be acknowledged. At first it could, in memory, and that answer was lost when records came again (CK5). The cure is to log it afterwards, and pass it to the recorded alarm.
- `/openapi.json` does not say that the shelving can be null.
- An unrecorded alarm is only in its gateway's memory. If that restarts, its end is never posted.
- Nothing has run with a long round trip between the centres, or with more than 40 areas.
- With no ledger, nobody solves. The survivor has notices and their alarms, but no certified damping.
- The second centre cannot know whether the first was promoted before it stopped. That rests on the operator's word, as fencing does.
- A centre that is rebuilt at new addresses must be moved one machine at a time, and that has not been run. A ledger cannot shrink to one centre.
- With three or more stores in a centre, two may catch up and go on alone while the third has not. A replay then names what is missing.

## The rules and the figures at release 0.7.0

### The rules

**A record** is served only once a ledger member in each centre has it on disk. With a witness, a gateway stops waiting for a centre that is 0.5 s behind, until it has caught up.
Those records are in the other centre and on the witness. With no witness, only a promotion ends the wait, and it lasts until the other centre votes again.

**A sample** is acknowledged once a store in each centre has it on disk. If all of one centre's stores are silent for 5 s, the others mark them in the ledger as **behind**, and two machines of the surviving centre are then enough.
That needs a ledger that publishes, so a centre that is cut off acknowledges nothing. Once a store has copied what it missed, it removes its mark.

Stores that are behind cannot go on alone. So if the survivor is lost before the other centre has caught up, `acknowledged` answers 503, and new samples wait on the areas' disks until the lost stores run again, even with empty disks.

### Measurements

`./run drill witness --areas 40 --standbys --seed 7` loses and cuts off a centre in four ways, and `drill no-witness` promotes each centre and tries to promote both. These figures are from one run of each, on four busy cores of an AMD EPYC machine, with no delay between the sites.

| | Result |
|---|---|
| With a witness: windows missed, and the worst delay | None, and 2.2 s |
| A promotion takes | 11 to 19 s |
| Records lost or altered, and samples left unacknowledged | None |
