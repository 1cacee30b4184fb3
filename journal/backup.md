# Backing up a cluster whose disks must never go back in time

## The problem

Three copies outlast a machine, but not an operator's mistake or the loss of the one server that runs `up`. The obvious backup, a copy
of each data folder, is dangerous here. An old etcd disk looks intact, and a majority of them would start a ledger that has
forgotten records, with nothing to say so ([start-gate.md](start-gate.md)).

## Options

These were reasoned out, and only the last was built.

| Option | Why not, or why |
|---|---|
| Copy each node's folder | The nodes must be stopped or paused, it holds three copies of everything, and the folders are from different moments. |
| etcd's own snapshot | Restoring one needs `etcdutl`, a second program to fetch, and it lacks the sealed records. |
| Write the records back into a running, empty cluster | A coordinator records a window within 2 s of the ledger's founding, and the chain is then another chain. |
| **Read through the ordinary clients, and restore while stopped** | Chosen. One command from the operator's bundle, one copy, and every byte checked by its hash on the way. |

The samples are kept in a store's own format, so the code that reads, checks and adds to them is the stores'.

## Who may start from it

`restore` runs etcd alone on spare loopback ports, and writes the records into it. On the member's real port, a coordinator that
was still alive could have read an old head from it, or appended. The disk has a new cluster id, so it never counts towards a majority
with real disks. It carries a mark, and the start gate lets a marked disk start a ledger only if every keeper is present and no other has
a log. Only the first member is ever restored: three restored disks would each be a ledger of its own.

Each key is written exactly once, and not by the client that repeats slow requests. A revision is fenced by how often the earlier
version's key was put, so a repeated write would have made the last windows unrevisable.

## Measured

`up` with 20 areas, after 150 s: the backup took 1.9 s and 22 MB, and the restore 2.3 s. The restored cluster was whole 7 s after it was
started, and gave the same bytes for its records and for a replay. On nine separate machines with 30 areas, a backup taken
while one site of three was cut off restored the same bytes onto emptied disks. Nothing larger has been tried.

## A repeated backup must not race the expiry

Release 0.8.0 reread its whole folder before it fetched anything, at 185 MB/s. Each day of a real fleet adds two hours to that, against about 70 minutes of slack. It then excused whatever had expired meanwhile, and exited with 0 (GS1).

| Option | Verdict |
|---|---|
| Fetch first, and then reread everything | No holes, but a daily run takes over a day after two weeks. |
| Reread as many old bytes as were fetched, from a cursor | The folder grows as fast as the cursor moves, so the cursor never comes round. |
| Keep each slot's ranges in the checklist | The checklist grows with areas times streams times slots. |
| Keep each area's ranges, and each slot's size | Chosen. |

A run goes by the index of each slot that the stores still list, and reads no log. The checklist says what the logs held when they had certain sizes. A log that has grown is from a run that was cut short, and is read after the fetching. One that has shrunk or gone starts a whole verification, since ranges cannot be subtracted. A flipped bit changes no size: see [below](#a-plain-run-finds-damage).

The stores keep no ranges of what has expired. So the checklist notes the newest acknowledged time of all areas, and the next run names any span between that and the stores' oldest samples. A mark for each area was rejected, because an area that is switched off would then fail every backup.

`bench archive backup --areas 10` copies 20 s of new samples beside earlier files. These are medians of seven runs, in processor time on busy cores.

| Version | Beside one day | Beside ten |
|---|---|---|
| The first | 0.08 s | 0.33 s |
| No counting for the slots that a run does not look into, and a cheaper listing | 0.10 s | 0.18 s |
| No `Path` for each file whose permissions it checks | 0.09 s | 0.13 s |

Verifying took 1.0 and 9.9 s. What still grows, by 5 ms for each day, is one look at each file's size and permissions. That stays, since it is how a plain run notices a lost file, and a fleet's day takes hours to copy. Each run also asks the stores for the names in every slot that they keep, which grows with the retention.

## A plain run finds damage

That design was too sparing. It never read a sealed file again (NO1), and it left flipped bits to a weekly `--verify`, by when a day's samples cannot be replaced.

| Option | Verdict |
|---|---|
| Note the sealed files' sizes | It misses a flipped bit, and such a file is kept for ever. |
| Read all samples that the stores still have | With a retention of 20 days, a fleet's daily run would read for 40 hours, at the 185 MB/s above. |
| **Read all sealed files, the held samples, and the others in their last two days on the stores** | Chosen. With the usual retention that is all that can be replaced. After a longer pause between two runs, it looks twice that pause ahead. |

All reading still comes after the fetching. The cost is one reading of what the stores and the backup both have, up to two days of it, in each run. An hourly backup of a large fleet is therefore no longer possible in an hour.

The file of the newest records also lists the sealed ones, so one flipped bit in it lost them all. A ledger could be rebuilt from the sealed files' names, but it would lack the last ten hours and the alarms. A second copy of that file loses nothing, for its size on the disk.
