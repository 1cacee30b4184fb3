# Two hours with rolling restarts

## The question

A cluster must run for months, and every test of it ended within minutes. Do its memory, open files, threads and disks level off?

## The run

`./run bench soak --dir D` ran the source of fbffbc01 on two cores, which it used to about a quarter. The other cores and the disk were busy with other work.

- Ten areas had 1 to 56 PMUs, 120 in all, with real frames at 30 or 60 a second. Each had a standby, and the largest lied. A short circuit came every five minutes, and four clients followed the stream.
- The retention was ten minutes, the room for events 96 MiB, and the ledger's quota 64 MiB. So samples expired, held ones were given up, and records were sealed.
- From minute 10 to minute 90, one machine after another was stopped in order for 10 s, every 131 s. Three of the ten were spared, so a node of each role lived through the whole run.
- From minute 67, tests and benchmarks shared the two cores at the lowest priority.

## What clients saw

There were 37 restarts. All 3,600 windows reached every client alike within 4 s: p50 0.28 s, p99 1.00 s, and 3.73 s at worst. Every sample was acknowledged, and no node logged a warning.
All areas were silent in two windows, and the liar in 14 more. Those, and every delay over 2 s, came after minute 67. The two, with the worst delay, came while a second cluster of 40 areas ran on the same cores, which is the likely cause.

## What grew

Each figure is the most in those 20 minutes. Memory is resident and in no file, for processes that were never restarted. It includes about 70 MiB that a node shares with its supervisor.

| Until minute | 20 | 40 | 60 | 80 | 100 | 120 |
|---|---|---|---|---|---|---|
| An area, MiB | 84.4 | 84.9 | 84.6 | 85.4 | 85.1 | 85.8 |
| A standby | 79.1 | 80.3 | 80.8 | 81.3 | 81.0 | 79.8 |
| A coordinator | 86.1 | 86.4 | 86.6 | 87.3 | 87.6 | 87.8 |
| A keeper | 84.9 | 85.9 | 86.6 | 87.7 | 88.2 | 88.4 |
| Its etcd | 51.5 | 56.2 | 56.1 | 55.8 | 54.1 | 57.6 |
| A store | 92.2 | 112.9 | 115.1 | 119.6 | 119.6 | 121.0 |
| A gateway | 92.5 | 96.4 | 98.2 | 100.3 | 101.0 | 103.5 |
| The simulator | 105 | 125 | 140 | 157 | 159 | 167 |
| A store's open files | 66 | 69 | 73 | 83 | 90 | 93 |
| A gateway's | 55 | 56 | 58 | 61 | 61 | 61 |
| All stores' samples, MB | 1,302 | 2,180 | 2,443 | 2,421 | 2,487 | 2,655 |
| Their files | 46 | 62 | 80 | 104 | 128 | 158 |
| All etcd's folders, MB | 390 | 395 | 397 | 397 | 397 | 398 |
| All areas' and standbys' folders, MB | 10.8 | 11.9 | 12.4 | 13.5 | 14.2 | 14.9 |
| All stores' sealed records, MB | 0 | 0 | 0.6 | 1.1 | 1.4 | 1.9 |

The supervisors did not change. The other roles' open files showed no trend, and nor did threads, apart from etcd's, which went from 8 to 10.

- **A store's files did not level off.** Small areas stay within their share of the room for events, so each slot with an event leaves a small file. Only the limit of 2,000 holds, or that share, ends it.
  A store keeps at most 16 slots open, and had 13 at the end.
- **The samples' disk nearly levelled off** after the first expiry at minute 35. Its peaks rose by 9% in the last hour, which was not traced.
- **A gateway's memory did not level off.** So `bench gateway_memory day --areas 10` ran one on a clock 100 times as fast. It took 131 MiB after two hours, 134.5 after 17, and 147.6 from 18 to 23, after one step whose cause is unknown.
  It was short of processor time, and streamed only 20,000 records, which is about 11 hours' worth.
- The simulator has caches of 256 MiB, which it had not filled. It is no part of a real cluster.

## A month

All of this is extrapolated from the second hour.

| | At that rate | What should bound it |
|---|---|---|
| A gateway's memory | 3.7 GiB more | The faster run grew by 17 MiB over 17,000 records, which would be about 1.2 GiB, or 0.3 without its one step. |
| A store's; a coordinator's or keeper's | 4 GiB; about 1 | A store's came in steps, and the other two slowed to 0.2 MiB in the last 20 minutes. |
| Sealed records | 0.2 GB on each store | Nothing: they are kept for ever. |
| Logs | 0.5 GB | Each is trimmed at 1 MiB, which none reached. |

## Open ends

- Two hours cannot tell a leak of a few MiB an hour from a cache that is filling. Run a day, on cores of its own, and watch the gateway and the store.
- No machine crashed, no client asked for reports or replays, and the cluster was small.
- [SR1](bugs/sr1-disk-needed-is-a-quarter-hour-short.md) is open.
