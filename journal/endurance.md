# A fleet that is weeks old

## The questions

1. Does a cluster that starts from folders of 30 days lose a sample or a window in two hours, through a round of patches and a lost centre? Is its memory level?

       ./run bench endurance here --dir FOLDER

   It needs about three cores and 15 GB, and exits with 1 if anything is lost, late or still growing.

2. Does the whole fleet keep up between two sites at 100 ms and 1% loss, through a cut, a store's rebuild and a power cut of one centre? One machine cannot say. The fleet's areas and their standbys need some 20 cores, a power cut must lose unsynced writes, and the link must carry 120 Mbit/s of real packets.

   The smallest cluster is eleven machines: five for the services, one for the sensors, four for the areas, and one that watches. The sensors' machine must reach both centres with no delay or loss.

       ./run bench endurance bundle --dir FOLDER --hosts MAIN-1 MAIN-2 BACKUP-1 BACKUP-2 WITNESS GRID AREAS-1 AREAS-2 AREAS-3 AREAS-4
       swingwatch node --dir FOLDER/init/bundles/MACHINE    # on each. The odd areas' machines are in the main centre
       ./run bench endurance watch --dir FOLDER/init/bundles/operator --duration 900

   The faults come from outside. `watch` prints each minute what is unacknowledged and how many stores are level. At the end it replays every frame. Each store takes 0.7 GB a minute, or 0.9 while its neighbour is away.

## How the folders are aged

The ledger has the catalogue, checkpoints and alarm log of 30 days, which is 1.6 million records, but most sealed segments are stubs. The stores have all 2,900 files of a 20-day retention, and the oldest expire during the run. Their batches hold no frames. So the run shows what the number of files and records costs, and not what their bytes do.

## A run of 17 minutes

Six areas with standbys, and 72 PMUs, ran on three cores that another cluster shared. All seven machines were patched, and the main centre was then killed for 85 s. Each patched machine was whole again within 53 s, and the centre within 66 s.

All 511 windows had their record in time, with a p99 of 1.4 s and 3.4 s at worst. No area was ever silent, and all 367,200 frames replayed. A mistake in the bench, since mended, lost its table of memory. **Neither the two hours nor the separate machines have been run,** and `watch` has run only through the upgrade's trial below.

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
