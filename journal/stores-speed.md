# The speed of repair, replay and shipping

## The problem

On a contended host, 0.6.0 refilled a store at 16 MB/s, and replayed ten minutes of 400 areas in 100 s. **Most of that was the host.** The same script here gave 101 MB/s and 23 s.
The disk wrote 337 to 1,068 MB/s synced, from one minute to the next, and read 1,639. Loopback carried 3,382.
All figures below are from three cores, shared by four stores and the client, on a machine whose other cores were full.

## Repair

`bench archive refill` takes a store's samples from under it while new ones arrive.

| | 0.6.0 | Now |
|---|---|---|
| 1,000 real PMUs, 10 minutes | 200 MB/s, 7.6 s (one run) | 321 to 371 MB/s, 3.2 to 3.7 s (six) |
| New batches' p99 meanwhile; 70 ms without repair | 136 ms | 78 to 102 ms |
| 5,000 real PMUs, 100 s, three runs in turn | 196 to 247 MB/s, 7.2 to 9.1 s | 227 to 257 MB/s, 5.4 to 6.2 s |
| New batches' p99 meanwhile; 83 to 110 ms without | 128 to 159 ms | 109 to 140 ms |
| 400 small areas, 10 minutes, one run | 106 MB/s, 12.6 s | 130 MB/s, 9.8 s |

A store now follows all peers at once, and takes each slot from one at a time, so nothing comes twice. Threads write and sync the log, and the index is synced once in 16 MiB.
That gave 307 MB/s for large batches, and 106 for small ones, which is no gain. Replies of 1 MiB in place of 4, with four under way and at most 256 names each, then gave 359 and 130.

Five times 0.6.0 was missed. The refilling store's one core is the limit: SHA-256 takes a quarter of its loop, and TLS, receiving and copying nearly all the rest. Small batches add about 60 microseconds each.

**Whole files were not built.** A peer's log has areas that the store must not keep, and each batch is on two peers, so whole files would move 2.25 times the bytes through that core. Each batch must be checked and indexed anyway.
Names are fetched in the log's order, so the peer's disk reads in sequence, and peers of 0.6.0 serve as well.

**A mistake.** The thread first opened the log by its name. If the log had just been deleted, that made a new one, and the store went on writing to the deleted file. A refill "in 0.1 s" in `bench archive` gave it away. It now reopens the open file.

### Two more designs

A profile of the refilling store gave 32% to SHA-256 and TLS's cipher, 30% to the kernel, 17% to Python and 16% to the C library, mostly for copying. Its loop's thread took 5.5 s for 2.1 GB, which bounds it near 390 MB/s.
The peers together spend about as much on each byte, since they check it and seal it too. So five times 0.6.0's 200 MB/s would take about three cores at each end.

`bench archive refill --areas 4 --pmus 60 --design D` tries two ways to use more cores. These are single short runs on two cores for all four stores, so neither had any to use:

| | MB/s |
|---|---|
| 0.6.0, whose batches are 30% larger | 175 |
| **One loop, with threads that write** | 184 |
| `threads`: SHA-256 in threads too | 182 |
| `workers`: 1, 2, 3 and 6 processes, each with its own links, logs and indexes | 234, 252, 267, 218 |

The workers' times leave out the listing, and the wait until a store knows that it has caught up, so compare them with each other.
The disk wrote 332 to 1,900 MB/s, from one minute to the next. Workers would need a lock on each slot's index, and their own share of the rules for room, expiry and damage, so they stay in `bench/`.

### At the fleet's size

Twenty days are up to 27 TB on a store, and the goal was 400 MB/s for a rebuild and for a backup. A study had measured 78 and 53 on two cores.

| The limit, on this machine | MB/s | Seconds of a core for a GB |
|---|---|---|
| The disk, synced at each MiB; read | 870; 2,000 | |
| SHA-256 | 1,670 | 0.60 |
| AES-GCM | 2,960 | 0.34 |
| Those two, with receiving and writing (an estimate) | 550 to a core | 1.8 |

These are 1.3 GB of a rebuild and 1.8 GB of a backup, in 40 uneven areas. All four stores and the backup shared three cores of a machine that was two thirds busy. Each row has two to four runs, and adds to the one above.

| | Rebuild, MB/s | Backup, MB/s |
|---|---|---|
| Before | 256 to 266 | 145 |
| The hash in a thread. A backup fetches eight areas at once, and writes in a thread | 242 to 276 | 248 to 291 |
| glibc keeps freed memory, and two copies of each message are gone | 316 | 301 to 316 |
| A large message is decrypted into a buffer of its final size | 329 to 407 | 255 to 292 |
| A backup drops what it has written from the page cache | The same code | 324 to 334 |

The thread alone gained a rebuild nothing, since its loop spent more on copying and on page faults than on the hash. Each megabyte was copied about eleven times, mostly into memory that had just been given back to the kernel. Dropping the cache also for a rebuild's small writes lost a tenth.

**The goal was missed.** The receiver still takes 2.7 to 3.3 s of a core for a GB, and the senders 2.7 to 3.1 together. So three cores allow about 500 MB/s, and the receiver's one loop about as much. TLS hands Python 16 KiB at a time, so threads cannot share that part. Worker processes could, as above. Whole files still would not help, as the bytes and not the batches are the cost.

A cluster of four areas ran on one core, with its stores on two others and the same disk. While a store was rebuilt again and again at 230 MB/s, the slowest of 36 records took 0.20 s. It took 0.19 s beside backups at 210 MB/s, and 0.25 s with neither.

We measured again with everything on two cores of a busy machine: a quiet cluster of four areas, its stores, and the backup. The stores also held ten minutes of 440 PMUs. Each of three runs spent 30 s on each row.

| | MB/s | The slowest of about 15 records, in each run |
|---|---|---|
| The disk, for 0.5 GB and one sync | 383, 413, 313 | |
| Neither | | 0.01, 0.01, 0.02 s |
| Rebuilds of 0.5 GB | 148 to 218, in 18 | 0.06, 0.03, 0.04 s |
| Backups of 0.8 GB, with the command's start and the ledger | 128 to 159, in 16 | 0.04, 0.06, 0.06 s |

That is half of the disk's rate or less, and the delay rose by more than a half, though by only 0.05 s. The cores were 80% busy, and waited for the disk for 4% of the time or less. So the processor is still the limit, and nothing was changed. A fair trial needs the stores on machines of their own.

**In two centres, the link is the limit.** About a third of a store's samples have no other copy in its centre. For the fleet that is 7 TB, or 18 days at the 35 Mbit/s that its link has to spare. Those samples have two copies in the other centre meanwhile. A fourth copy would end that, for a third more disk ([FL3](bugs/fl3-a-rebuild-crosses-the-link.md)).

## Scrubbing and held samples

`scrub_bytes_per_s` now gives way if a pass would take over half the retention, and over 12 h. That also mends the folders that spell out the old default.
The default room for events is two hours of the store's samples, or sixty events of two minutes. It never shrinks, or a day without a large area would release old events. A liar can raise it only by a twelfth of its own share.

## Replay

| Ten minutes of | 0.6.0's client | Client | Zip file | Command, three workers |
|---|---|---|---|---|
| 400 small areas, 4.3 GB | 25.4 s | 25.7 s | 28.3 s | 16.1 s |
| 1,000 real PMUs, 4.1 GB | 14.0 s | 10.6 to 13.6 s | 12.3 to 13.5 s | 8.8 to 12.0 s |

0.6.0's command took 0.65 s an area, so 260 s for all. One process is no faster than before: it is bound by its core, of which unpacking takes half.
So the second design spreads the command over up to eight processes. Stores also ask the disk for a whole reply at once, which should help a slow disk, and which we could not measure on this one.
We blamed the command's first failures on stalls of the disk. In fact its workers raced in the check for a copied folder.

The command, the zip file and an event's package each had a fan-out of their own. The command and the package now share `archive/fan_out.py`.
The zip file cannot use workers, since it must stream a day of frames without a disk. It used to ask for the next three areas ahead, and now takes them in turn.
For 30 small areas, in three runs each, ten minutes took 2.1 to 2.7 s before and 2.0 to 2.4 s after. Ten seconds took 0.09 to 0.12 s before and 0.11 to 0.13 s after.
That was on loopback. Over long links, a short span of many areas can take up to four times as long as it did, which was not measured.

## What the stores cost

At 5,000 real PMUs each takes 0.065 cores, as in 0.6.0. At 400 small areas each took 0.057, mostly in waking for each message. Variants ran side by side, on different stores of one cluster:

| | Cores | Wake-ups a second |
|---|---|---|
| Woken by each message | 0.057 | 152 |
| **Three naps of 20 ms before each sync** | 0.045 | 55 |
| One nap of 60 ms | 0.045 | 55 |

Under a flood, naps raised the honest areas' p99 from 5.0 to 6.4 s, so a store takes none then, or while it is read. Not working out the placement at each poll saved a further 0.002.
What is left is spread thin: TLS and decoding 0.013, checking batches 0.006, syncing and answering 0.010, ranges 0.008, and comparing lists 0.004.

## What shipping costs

A small area that does nothing else takes 1.1 to 1.6 ms a window, cold, and took 1.5 in 0.6.0. The goal was 1. These runs had the old packing, by mistake: a folder of `up` did not turn the new one on. Side by side, the new one takes 1.40 ms against 1.33. Packing is a third of it, and three TLS sends a fifth. The rest is the answers, the promises and the wake-ups.
On 160 areas side by side, against 1.20 ms:

- zstd without Huffman coding gave 1.17 ms, which is not worth larger configurations.
- Pausing the links and reading all three answers on one timer gave 1.28 ms, and 5.2 context switches in place of 3.6.

## Open ends

- A faster refill needs several cores at both ends. Time `--design workers` on an idle machine before building it.
- The API's zip file is made on the gateway's loop, a batch at a time.
- Sending each promise with the next batch would save two of an area's five messages, but would show acknowledgements 2 s later.
- With few slots to copy, peers wait for each other. A refill of a whole day, and one over a long link, were not run.
- This work and the packing added about 510 lines of Python, and removed no mechanism.

## The figures at release 0.7.0

### On an idle machine

One run of each release, on 32 cores.

| | 0.6.0 | 5ab5d5b7 |
|---|---|---|
| Refill, 400 small areas | 100 MB/s, 13.2 s | 86 MB/s, 14.7 s |
| Refill, 30 minutes of 1,000 real PMUs | No result within the run's 130 s | 194 MB/s, with the store at 0.91 cores |
| Refill, 480 real PMUs; the same with `threads` | | 228 MB/s; 229, both at 0.89 cores |
| Replay of ten minutes of 400 areas, in one process | 27.4 s | 26.5 s |
| The same as a zip file; by the command | | 29.0 s; 6.1 s |

So spare cores do not help the refill, and for small areas this run was slower than 0.6.0. It gave no figure for the worker processes, which have been timed only on two cores.
The command is 4.5 times as fast as 0.6.0's one process.

### Measurements

These are from four stores on three cores of a busy AMD EPYC machine, with one virtual disk. `bench archive` also compares every acknowledged frame with what was sent.

| | Result | `./run bench archive` |
|---|---|---|
| From a sample to its acknowledgement, p99 | 2.07 s | `--areas 100 --seconds 15` |
| The same with a store killed; paused; erased | 2.07; 2.09; 2.06 s | |
| The same with 40 more areas sending as fast as they may | 5.0 s | `--areas 20 --seconds 8` |
| Refilling an erased store under load, with 1,000 real PMUs | 320 to 370 MB/s | `refill --areas 8 --pmus 125` |
| The same with 400 small areas | 130 MB/s | `refill --areas 400` |
| Replay of their 10 minutes, by the command; as a zip file | 16; 28 s | |
| Packed floats; integers, above the entropy of their noise | 9%; 40% | `codecs` |
