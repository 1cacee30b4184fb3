# PC7: swings during a cut of over 57 s reach no record

**Fixed** by [carrying late reports unchanged](../late-reports-unchanged.md). A window's record cannot take every late report, so every view and lookup of that window now points to the later record that lists the swing. The tests are in `tests/gateway/alarms/test_late_as_on_time.py`, and the rest of this file describes the earlier design.

**Found by** the model that checked clients' requests against every promise.

**How it showed.** The swings of an area that is cut off for over 57 s reach no record, which may say `quiet`.

**Cause.** `protocol/heard.py` and `protocol/revisions.py` forgot a window after 60 s, although the area still had its reports.

**Fix.** Late swings revise a window for 10 minutes, as they already reached the records of an outage. After 60 s a coordinator keeps only the reports that have a swing, so an early and a late witness can still confirm one another.
A fifth turn comes at 596.9 s. The seventh version is kept for it, so liars that use every turn only delay a swing. Recent windows are revised first. A new leader reads old windows
from the ledger only where it has such reports, 30 s at a time, and never from the stores.

At first the list of events took no revision that was over 90 s late, as its events were final by then. The tracker now keeps a swing for 690 s after its end, and adds
a late revision's new notices to its totals. Revisions come in any order, so it joins two parts of one swing where they meet, and a swing that is confirmed late takes the place of the unconfirmed one.

**Tests.** `tests/events/test_late_revisions.py`, which compares with the same swing on time. The last four in `tests/protocol/test_outages.py`, with a failover, a restart, a leader that stays deaf, and liars.

**Measured.** On real nodes, ten of 24 areas swung for 30 s of a cut of 150 s. Afterwards the gateway listed one confirmed event of 30 s and 80 mHz.

**Rejected.** An eighth version, as seven are promised. Reading all 10 minutes at each failover, which would hold up the next window.
Raising the tracker's 90 s: it counts all of a swing's kept sightings again for each revision, and liars set their number.

**Cost.** During a long swing, a coordinator holds 10 minutes of reports in place of one. If a window has had two refits and liars have used three turns, a swing that comes after 12.9 s waits for the last turn.
An event is final 10 minutes later than it was. Until then, a gateway must ask the ledger for its head before it lists that span. With 300 made-up notices in each window, and five late revisions
of 100 more, a tracker spends 0.14 s a window on those revisions, and its checkpoint grows from 2.1 to 2.9 MB.

## Beyond 11 minutes

A swing that was reported over 11 minutes late still reached no record, nor did one beyond the 180 reports that an area hands over. A longer limit would only move that edge, as old records
are sealed and their events are final. [TM24](tm24-urgent-sealing-ends-revisions.md) had the same cause: nobody answered for a swing once its window could not be revised.

**Fix.** The area does now, in `protocol/owed.py`. It keeps each report of a swing until the leader sends a receipt, which is given only for a version that the ledger has taken.
What has no receipt after 11 minutes is summed up by kind, frequency and span, and goes into the new field `earlier_swings` of the next solved window. The rule does not ask why the receipt is missing, so it also covers
a long outage of the ledger or the coordinators, a sealed window and a lost message. A client of 0.5.0 ignores the field, and so cannot take an entry for a present swing.

**Tests.** `tests/protocol/test_owed.py`. It replaces the test that was expected to fail, which asked for a revision of each window after a cut of 12 minutes.

**Measured.** Under `up --areas 10 --scenario forced`, two ledger members were paused for 730 s. The records that followed listed the swings of all ten areas, from the first window of the outage on.
The swings of 15 windows were told both there and in their own records, as their receipts came too late.

**Rejected.** Adding the swing to the next record's `notices`, which would raise a present alarm. Having the leader compare each old report with its sealed record: it would wait for the stores,
liars would choose what it reads, and every new link would bring the same reports again.

**Cost.** Every record has one more field, of 20 bytes while it is empty. Liars can add 20 entries to each, which is about 3 kB. An area that has reported a swing gets one more message every 30 s.
`WindowClosed` has two new optional fields, and `Receipt` is a new message, which only an area that asks is sent. An area that gets no receipts, as under coordinators of 0.5.0 or while it reaches only the standbys, later lists
swings that their own records already have.

**What it does not give.** The old windows' records stay as they were, with the area under `silent`. An entry is never confirmed, and is in no event. An area that restarts forgets what it owes, as it forgets what it would hand over. The stores still have its samples.

## The alarm

A model that tested the ledger pointed out that P6 also asks for the alarm. An entry of `earlier_swings` raised none, so no operator was told.

**Fix.** A late revision's claim raises an `unconfirmed` alarm that says how late it is. `gateway/alarms/earlier.py` does the same for an entry, with the same code for levels, joining and leaving. The alarm is titled "Earlier swing", has the new field
`earlier_ends`, and is left out of `/v1/swings` and of the console's timeline. It is a function of the last two minutes of records and of the alarms that are up, so gateways agree on it, and a restart neither repeats nor loses it.
One long swing can give an entry for each window. The rule therefore counts an area's windows across entries, and they hold one alarm up.

Liars get no higher level than with present notices, no confirmed alarm, and no more room: four alarms each, present and earlier together. A free place goes to the newest entry, so each place changes hands once in two minutes.

**Tests.** `tests/gateway/alarms/test_earlier.py`, which compares 180 kinds of entry with the same reports on time. `test_a_swing_that_misses_its_records_raises_one_alarm` in `tests/protocol/test_owed.py` goes from the cut or the sealing to the alarm.

**Measured.** The rules of 0.5.0 ran beside the new ones on one log, in five stories and both orders. 0.5.0 read every change, and a present swing still raised its own alarm. It ends such an alarm at once if a confirmed one is up at that frequency,
so the book remembers that for two minutes. No story then raised it more often than that. With 20 made-up entries in every record, the rules took 8 ms a record for 20 liars and 24 ms for 100. Four present notices from each took 24 and 207 ms.

**Rejected.** A new kind of alarm, as 0.5.0 skips a log entry that has one. Letting an entry join a present alarm: once acknowledged as old news, it would stand for a swing of now. Raising and clearing it at once, which neither sounds in the console nor shows in `watch`.

**Cost.** Every alarm has one more field. Shelving an area silences its entries whatever their dates, since a liar could otherwise never be silenced. A small swing that did not stand out can raise an advisory, as an entry has no ambient level.
A swing that is listed although its own records have it gets a second alarm.

## What stays open

The old windows' own records still lack the swing, which the test in `tests/known/test_coordination.py` shows.

Since 0.7.0, the alarm is [confirmed by other areas' entries](../one-account.md#late-swings). The swing [has its event](../one-late-route.md) too.
A swing of a few windows can also miss its alarm if the 11-minute limit cuts it in two, and neither part has enough windows. So can an area's further swings at one level, if two others keep its room for two minutes, as with present ones.

One more design was weighed: to keep a version for each area, so that no liar can spend an honest area's. A window would then have over 400 versions, where seven are promised, and no window could be sealed while any area is cut off.
One dead area would so fill the ledger. That breaks P3 to mend the place of a swing that already has its record, event and alarm, so it was not built.

## A trial of revising for an hour

The leader was made to keep windows revisable for an hour, and to write a late swing at once if its turns had passed. It ran in simulated time, with no liar. Each swing lasted eight windows.

| Cuts | Versions allowed | Areas whose own records list their swing |
|---|---|---|
| One area, 12 minutes, without the trial | 7 | 0 of 1 |
| One area, 12 minutes | 7 | 1 of 1 |
| One area, 62 minutes | 7 | 0 of 1 |
| Eight areas, which return 20 s apart after 12 minutes | 7 | 6 of 8 |
| The same | 408 | 8 of 8, in 9 versions |

It was not kept. It only moves the edge, and the swing of the 12-minute cut lost its event, as the tracker takes no revision after 690 s. To mend that, every event would be final only after an hour.
An hour of the largest records is also 880 MB, where sealing spares 256 MiB by default, so 100 liars could bring [TM24](tm24-urgent-sealing-ends-revisions.md) about on default settings.

The fourth row is why no design can fix it within the promise of seven versions. Let seven honest areas be cut off, each with a swing in one window. Only the first returns. The others may be dead for good, so the leader must write
that swing without them, in a new version, since records never change. Only then does the second return, and so on. The seventh area needs an eighth version. That takes no liar, no time limit and no sealing.

A pointer from the old record to the later one, added by the gateway, was not built. It would be a new field that gateways give differently as they catch up, and `/v1/events` already lists the swing at its own time.
