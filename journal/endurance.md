# A fleet that is weeks old

## The questions

1. Does a cluster that starts from folders of 30 days lose a sample or a window in two hours, through a round of patches and a lost centre? Is its memory level?

       ./run bench endurance here --dir FOLDER

   It needs about three cores and 15 GB, and exits with 1 if anything is lost, late or still growing.

2. Does the whole fleet keep up between two sites at 100 ms and 1% loss, through a cut, a store's rebuild and a power cut of one centre? One machine cannot say. The fleet's areas and their standbys need some 20 cores, a power cut must lose unsynced writes, and the link must carry 120 Mbit/s of real packets.

   The smallest cluster is thirteen machines: five for the services, three for the sensors, four for the areas, and one that watches. The sensors' machines must reach both centres with no delay or loss.

       ./run bench endurance bundle --dir FOLDER --sensors GRID-1 GRID-2 GRID-3 --hosts MAIN-1 MAIN-2 BACKUP-1 BACKUP-2 WITNESS AREAS-1 AREAS-2 AREAS-3 AREAS-4
       swingwatch node --dir FOLDER/init/bundles/MACHINE    # on each. The odd areas' machines are in the main centre
       ./run bench endurance watch --dir FOLDER/init/bundles/operator --duration 600

   The faults come from outside. `watch` prints each minute what is unacknowledged and how many stores are level. At the end it replays every frame. Each store takes 0.7 GB a minute, or 0.9 while its neighbour is away. Give it twice that, since the areas' shares run out at half of the disk.

## On separate machines

**The fleet keeps up, and loses no window or frame, through all three faults.** The runs also found three bugs that one machine had not shown, which are fixed, and left FL3 and FL6 open.

The centres' eight machines had four cores each, and ran 5,000 PMUs in 40 areas with standbys. All three sites were 100 ms apart, and lost 1% of the packets each way. The link had no cap.
Packets between sites were held to 1,500 bytes, and all machines used CUBIC, which is Linux's default. The machines were virtual, their traffic went through tunnels on the same cores, and their host took up to 47% of their time. So the speeds are rough.

| | A power cut of one centre | A cut, and then a rebuild |
|---|---|---|
| Commit, and seed | 54259312, 4202 | 01627439, 4203 |
| The fault | The main centre went silent, and lost its unsynced writes. It returned after 41 s. | The backup centre was cut off for 100 s. Four minutes later, a machine with a store and a ledger member was emptied. |
| Windows with a record within 4 s | All 96 | All 300 |
| Delay from the window's end: median, worst | 1.08, 1.54 s | 1.07, 1.76 s |
| Windows with a silent area | None | 2 |
| The most that an area had unacknowledged | 8 s | 7 s, and 2 to 4 s with no fault |
| Until all stores were level again | 85 s | 175 s after the cut. The rebuild had not ended when we stopped, after four minutes. |
| Frames that a replay lacked | None of 866,400 | None of 2,736,000 |

The delays include the concentrators' own 0.3 s, and the wait for both centres. Late in the first run, its host took away one areas' machine. The other halves of its 20 pairs went on.

**The rebuild is quick only within its centre.** It copied 3.7 GB from its neighbour at 110 MB/s, on a machine that its host held back. The rest had to cross the link, and gained only 4 MB/s on the new samples. That is [FL3](bugs/fl3-a-rebuild-crosses-the-link.md).

### What the earlier runs found

| Seen | Cause | Now |
|---|---|---|
| All frames came 6 s late, and large areas cost three times as much. | One process could not send the fleet to both centres. A window that lacks its newest seconds also makes an area search each row for its true rate. | The sensors have three machines. The cost of a late stream stays. |
| The resting standby of 1,000 PMUs never sent 18 batches from its first seconds, so `status --wait` never passed. | Its new batches filled the room of its backlog, and it always compared the newest first. | Fixed in e9edc915 |
| After the cut, ten standbys lagged by 90 s or more for good, and sent whole batches across the link. | One slow handshake had marked a store in their own centre as far. After the cut they also heard a near store that held nothing for them. | Fixed in 6dee8715. The largest standby still drains slowly, which is [FL6](bugs/fl6-a-standby-drains-slowly.md). |
| Once the stores were full, an areas' machine sent 740 Mbit/s in place of 143. | Each refused batch went to every store again. | Fixed in 7c6ff128. When the last run's stores had filled, such a machine went from 145 to 70 Mbit/s. |
| The replay seemed to lack 45,600 of 912,000 frames. | The bench asked 60 frames a second of the eight streams that send 30. That is 45,600 exactly. | It asks each stream for its own rate. The table's first column is that run, less those frames. |

The first run with a cut lost its verdict, since the watching machine was taken away. Its areas never had over 12 s unacknowledged until the stores were full.

## How the folders are aged

The ledger has the catalogue, checkpoints and alarm log of 30 days, which is 1.6 million records, but most sealed segments are stubs. The stores have all 2,900 files of a 20-day retention, and the oldest expire during the run. Their batches hold no frames. So the run shows what the number of files and records costs, and not what their bytes do.

## The run of two hours

**It lost no window or frame, but the keepers' memory was not level.** Ten areas with standbys, and 120 PMUs, ran on three cores of their own, with commit b56f6088 and seed 4101. The later changes to long links were not in it.
All seven machines were patched, and each was whole again within 46 s. The main centre was then killed for ten minutes, and was whole 94 s after its start.

| | |
|---|---|
| Windows with a record within 4 s | All 3,601 |
| Delay from the window's end: median, p99, worst | 0.35, 0.47, 3.51 s |
| Windows with a silent area | 3 |
| The most that an area had unacknowledged | 7 s |
| Frames that a replay lacked | None of 4,104,000 |

The bench itself printed 216,000 missing frames of 4,320,000. That is exactly its mistake about the one stream that sends 30 frames a second, which is described above.

| Process | MiB in the first and last sixth of the 104 minutes after the faults | Growth in the last half, MiB an hour |
|---|---|---|
| Areas and standbys | 90 to 142; 87 to 143 | 1.9 at most |
| Coordinators | 100 to 103; 101 to 104 | 0.5 at most |
| Gateways | 154 to 168; 156 to 169 | 0.4 at most |
| Stores | 112 to 125; 114 to 124 | 0.6 at most |
| etcd | 74 to 92; 76 to 96, after a peak of 164 | It shrank. |
| **Keepers** | 113 to 127; 125 to 146 | **2 to 19** |

The keepers' growth is [FL7](bugs/fl7-keepers-grow.md). An earlier run of 17 minutes, with six areas on shared cores, also lost none of its 511 windows or 367,200 frames.

## What the number of files cost

A store with 2,900 slots took 0.15 of a core at rest. Repair took a lock for each slot and each peer twice a second, and the folder was listed twice a second. Repair now passes over the finished slots in one loop, and the folder is listed only when it has changed. That gives 0.033, of which the loop is two fifths.

## Memory on a faster clock

A study saw gateways and keepers grow by 4 to 8 MiB an hour in a cluster's second half hour. We ran `bench gateway_memory day --areas 40` for 18 hours on its clock, which is 100 times as fast, with a client that polled every two minutes. We also counted Python's blocks and SQLite's memory.

| Hour | 1 | 3 | 8 | 10 | 12 | 15 | 18 |
|---|---|---|---|---|---|---|---|
| The gateway, MiB | 146.9 | 151.4 | 152.8 | 165.1 | 166.9 | 167.1 | 167.8 |
| Its Python blocks, thousands | 678 | 700 | 721 | 715 | 723 | 712 | 720 |
| The largest keeper, MiB | 84.9 | 85.0 | 86.1 | 86.1 | 86.1 | 86.1 | 93.8 |

The gateway's early growth ends once its 2,400 recent records are in memory. Its one step, which [the soak](soak.md) could not explain, comes with the first checkpoint at 16,384 records, and half of it is SQLite's. From hour 12 it grew by 0.15 MiB an hour. A keeper was level until hour 17, and we did not trace its step then. Its own timers ran on the true clock, so this shows no leak for each record, and cannot rule one out for each second.

## Certificates that expire

Two centres ran on certificates that lasted 100 s.

- Open links go on working. In the 45 s after the expiry, all 20 windows had their record in time.
- A node that restarts cannot connect again, and nor can `audit` or `backup`. Each command first says that a certificate has expired, and what to do.
- The manual's loop stops at its first machine, since the others cannot be checked. The manual now says to copy all bundles without waiting. The cluster was then healthy within 32 s, with no window late, and every sample acknowledged.

## A ledger at its quota

With all stores down, a ledger of five members was filled to a quota of 16 MiB, and the coordinators and four areas then ran for 80 s. Nothing was recorded, and the gateways raised `no_records`. Within 10 s of the stores' return, the ledger had caught up on 57 minutes of windows. Within 21 s it had shrunk to 1 MiB. A swing of the outage raised its alarm 89 s late, and `audit` found the chain intact. Nothing needed mending.

## An upgrade from 0.8.0

Two centres ran 0.8.0 with 56 PMUs in four areas, on links of 100 ms that lost 1%. Each machine was restarted on the new code in turn, and then took a bundle from the new `init`. Each wait passed within 41 s. All 201 windows had their record within 2.3 s, no area was ever silent, and all 96,000 frames replayed.

A first try with 128 PMUs was spoilt by busy cores. Its largest area had fallen two minutes behind under 0.8.0 (GS3), and `status --wait` cannot pass then. The fleet's own load was not tried.
