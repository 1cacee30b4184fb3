# Why reads of history were slow

## A regression that was none

`bench api` read an old window in 59 ms on 0.4.0, and in 7 ms on 0.3.0. The baselines' catch-up was blamed, as it was new.

That guess was wrong. Once the baselines were complete, a read still took 76 ms. And 0.3.0 took 85 ms too, when it was timed 10 s later.
A read costs about 7 ms from etcd, and about 85 ms from a sealed segment, because the whole segment of 8 MiB is fetched. The benchmark's
ledger is being sealed while it runs, so the median jumps when half of it is sealed. 0.4.0 works out the events later, since it digests the baselines at the
same time, and so its reads were timed after that point.

| Records in a segment (`bench ledger --only year`) | A record in another segment | The first lookup in a year's catalogue |
|---|---|---|
| 2,048 | 70 ms | 147 ms |
| **512** | 24 ms | 316 ms |
| 256 | 18 ms | 600 ms |

Reading one block of a segment would be better still, but needs a new stored format, with the blocks' offsets.

## Queries that grew with the history

No route was slow over one day's records. So we filled `history.sqlite` with a busy month: 360,000 events and 200,000 alarm changes.

| Query, CPU time | Before | Now |
|---|---|---|
| The last hour's events | 92 ms | 1.9 ms |
| The newest 50 events that are no ordinary ringdowns | 115 ms | 0.2 ms |
| The events whose samples the stores should keep | 136 ms | 0.1 ms |
| One event's alarms | 112 ms | 0.5 ms |

An open console asks for these every 2 s, and they share one thread. An event that overlaps a span may have begun at any earlier time, so
the queries read from the beginning. Now an index gives the longest event or alarm on record, and nothing that began earlier than that can
overlap. One event that lasts a month would bring the old cost back. An R-tree would not, but needs triggers and a migration.

## Alarms on slow disks

With 0.25 s added to each of etcd's syncs, alarms were up to 37 s late. Each change took a write and two reads of the log, and liars supply
several changes for each record. These are the delays from a window's end to its alarm on the console, at 20 areas of which 8 send decoys. The machine was
overloaded, so compare only within a row.

| Change | Before: median; worst | After |
|---|---|---|
| A record's changes share one entry, and the write's answer says which entry won | 32; 39 s | 23; 27 s |
| Also, the log is not read before a write | 11.5; 20 s | 1.2; 3.2 s |

A read waits for more syncs than a write does. It is still made if the last one is a minute old, since the log drops old entries, and a gateway that has
slept could otherwise take a place that had been used.

Writing each change under its own key, in one transaction, would have kept the entries' form. But they would share one position, and a gateway of 0.4.0
skips all but the first of those too.

Sharing entries brought a fault of its own, which the check on separate machines found. The end of a `no_records` alarm is proposed until the log has it, so it was put into one entry twice, and the
second copy undid an acknowledgement. An entry now ends before an event's id would repeat.

## Liars who stall a gateway

At 1,000 areas, 100 liars' decoys made `overdue` come after 4 s, which breaks P3. The search for unconfirmed alarms began again for each change that a record
called for, and each time it scanned the witnesses of every confirmed notice for every claim. Our earlier figure of 20 ms had no large confirmed swing beside the decoys.

Claims are now weighed once for each record, witnesses are sets, and the gateway's other work runs between changes. Replaying those 153 records took 15.3 s of CPU, and takes 1.9 s. The worst record
took 1.1 s, and takes 0.08 s. The alarms are the same.
