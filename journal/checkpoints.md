# A year of history: checkpoints, and the queries on it

## The problem

A gateway with an empty disk worked out its events from every record. Release 0.6.0 read 510 records a CPU second when each had four ringing modes of 400 areas, and 390 on a busier host.
A year is 19.7 million records, counting the ambient ones, so that is 11 to 14 hours. It is the worst case: today's tracker takes 13,800 a CPU second of a mostly quiet year, which is still 24 minutes before any fetching.
`audit` always read the whole chain too. Nobody had timed a query on a long history, because `bench api` was broken (SC6). Its records had no `decided_at`, so a gateway with no coordinator never confirmed its time.

## The options

Only the last was built. The others were rejected on paper.

| Where an empty gateway gets its history | Verdict |
|---|---|
| From its peer's file | It fails with one gateway, or when all lose their disks, and needs a new link between gateways. |
| From etcd | The events are kept for ever, and etcd has a quota. |
| From a whole snapshot in the stores | Sealed files are never replaced, so daily snapshots would grow with the square of the time. |
| From one sealed file for each stretch of records | Chosen. The stores already copy, check and repair such files. A year's 1,203 took 15 MB. |

A file is named after its last record's hash. Naming it after its first would have saved a read of the ledger for each. But after a restore, two histories share a first record, and the dead one would keep the name for ever.
A checkpoint has the tracker's whole state, so a missing one costs only its own stretch. None is made of a stretch in which records were lost.
The stretch of 16,384 records balances 1,203 fetches against the last stretch's records, which take 22 s on a grid that always rings.

Two slips were found on the way. zstd's streaming reader accepts a frame whose checksum is cut off, so the one-shot reader is used.
And the baselines were at first worked out from the records while the checkpoints were bringing them. A lock now makes them wait.

## The upgrade

The rules for events have changed since 0.6.0, so its events cannot be carried over without making the gateways differ. A second, provisional index for the newest hours would have needed its own rules for partial answers.
Instead, `audit --write-checkpoints` does the reading before the upgrade, with the operator's right to seal files. It was tried against running stores and ledger members of 0.6.0, on one stretch.
A store of 0.6.0 drops a gateway that offers it a file, so gateways hold their own checkpoints back while one answers.

## The flows

They first rode in the checkpoints. But they cannot be worked out again, and would have been left behind by the next change of the rules, or by a checkpoint that a gateway without them wrote first.
Each six hours' flows now have a file of their own. Its name has the count of its periods, so a fuller copy can follow a partial one.

## The queries

`bench api` builds the year directly. The catalogue of 38,527 segments, the checkpoints, 35,800 confirmed events, 52,600 changes of alarms, the baselines and the flows have their full size.
Records exist for three days and in each stretch's last segment, and every day has the same swings. There are no raw samples. That a gateway gets the same events from checkpoints is shown by the tests, on short stretches.
All ran on three cores of a busy machine.

| Change | Before | After |
|---|---|---|
| A sealed record is read without first asking etcd, which answered with 128 other records for each block. The catalogue is searched as an array, and eight segments are cached. | 500 windows 162 ms; 500 ambient records 566 ms; an hour's CSV 763 ms; one window 21 ms | 34, 82, 207 and 13 ms |
| The same, and the lock above, for an empty gateway | 75 s | 32 s |
| A page of events decodes only the rows that it returns. With it came the collector's change below. | 10,000 events in 300 to 360 ms | 105 to 135 ms |
| A request for flows waits 0.3 s for the newest period, and not 5 s. | up to 1.2 s | 0.36 s |

The worst delay that a query gave the stream was Python's garbage collector. A full pass took 120 to 200 ms, and each large page of events set one off.
Freezing the modules makes a pass 60 to 100 ms, and it now runs only one second after a window's end.

## Open ends

- The two reports miss the goal of 1 s, whatever the history's length. About 1.3 s of each is a new process importing matplotlib, SciPy and our own modules. A process kept warm would cost over 60 MiB, and was not tried.
- A large answer is still encoded in one step, which can hold a record back by 20 to 70 ms. The probe's worst wait was 110 ms, with the collector's passes counted.
- A gateway that reads everything again, because `--write-checkpoints` was not run, lists no events and asks for no holds meanwhile.
- An earlier release's events, which are kept for their ids, and the nodes' changes are only on a gateway's disk.
- Checkpoints keep unconfirmed events for ever, so liars can slow an empty start. One of over 24 MB is not sealed. Neither was measured.
- `/v1/flows` does not say that an empty gateway is still fetching them.

## The times at release 0.7.0

### Speed

`./run bench api` builds a year of 400 areas: 19.7 million records, 36,000 confirmed events and 53,000 changes of alarms. Only the records that it reads exist, and no raw samples. These are from one run on three cores of a busy virtual machine.

| | Time |
|---|---|
| An empty gateway shows the present | 4 s |
| It has all events and baselines | 35 s |
| Any one window; 500 windows; an hour as CSV | 0.02 s; 0.04 s; 0.2 s |
| A day's events; a page of 10,000 | 0.002 s; 0.1 s |
| 30 days of baselines; a year of flows | 0.05 s; 0.4 s |
| An event's report; a day's report | 1.8 s; 3.3 s |
