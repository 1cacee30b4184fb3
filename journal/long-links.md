# Samples over long, narrow and lossy links

## The problem

A study of 0.8.0 ran two centres and a witness in network namespaces, joined by a switch that delays, limits and drops packets. All connections used CUBIC, which is Linux's default. It found two bugs.

- **GS3.** At 100 ms and 1% loss, one connection carries about 1.22 × 1,448 bytes / (0.1 s × √0.01) = 0.18 MB/s, which is 57 PMUs. Larger areas fell behind for good, and no alarm rose.
- **GS2.** After a cut of 100 s, a link with 60% to spare stayed full. Lateness multiplied the traffic in four ways. Repair fetched the batches that were only late. A standby sent its own copy of them. An area that got no answer sent to every store. And both stores of a centre fetched what it had missed.

## Several connections

| Option | Verdict |
|---|---|
| Ask for BBR on each socket | The study showed that it keeps up. But an unprivileged process may choose only what `tcp_allowed_congestion_control` lists, which is usually Reno and CUBIC. It would be a second mechanism that works only where the first is not needed. Not built. |
| Several TLS links to each store | Each costs a handshake of 4.5 ms, the rule of one link to an area would go, and one batch would still take one connection: 3 s for 0.5 MB. Not built. |
| QUIC, or another protocol over UDP | A new port in every firewall, and packets handled in Python. Not built. |
| **Stripes below TLS** | Chosen. `net/stripes.py` cuts the encrypted stream into pieces of 16 KiB. Order, limits and authentication stay as they were, and nothing above the link changes. |

A store of 0.8.0 takes the first stripe's greeting for bad TLS and closes it. Areas then dialled a plain link, until that caused [ND3](bugs/nd3-far-link-stays-narrow.md).

While reading that code we found that one lost keep-alive probe ended an idle link, since the second came after the limit of 3 s. Probes now go every second.

## Who goes first

The senders are on different machines and share one queue in the network, so no single process can order them. Routers could, by marks on the packets, but only where somebody sets them up.

New samples are sent at once. An area has one stripe for each 50 kB/s, so TCP's fairness shares a full link by the areas' sizes. Everything that lateness can add has to wait for spare room: a backlog, a resting standby's own copy, and repair. So it cannot make new samples later, which breaks the loop of GS2 even if the rules further down miss a case.

### The first design failed

It read the kernel's mean round trip. While that showed a queue, a backlog took one stripe and repair a trickle. It passed the study's cut of 100 s. After a cut of ten minutes, with 30% to spare, the largest areas fell 30 to 58 s behind in four minutes. The sockets' counters showed why:

- The stream was in order, so any small urgent message made the backlog before it urgent too. A standby sends such a question every second.
- One stripe is as much as a stripe of new samples gets. With as many backlogs as stripes, new samples had too little.
- The standbys that had gone on duty during the cut did not wait for their partners' late batches. Both halves then sent everything.
- New samples fill the queue for most of each window, and the kernel's mean hides the lull in between.

### The second

- What can wait is sent in parts of 8 KiB, and other messages overtake it.
- While it waits, the sender probes the delay 20 times a second, in its own direction only. A link has room for as long as its queue runs empty at some time in each window (`net/spare.py`).
- The rate rises in each quarter of a second with an empty queue. After a whole window with none, a backlog keeps 90% of its rate in each quarter, and repair 75%. So the backlog ends up with the room.
- The rate at first doubled whenever the link looked idle. It overshot threefold every 8 s, and 11 to 25% of repair's packets were lost. It now rises by at most a tenth for 30 s after the link was full.

In the model of `tests/net/test_stripes.py`, new samples take 77% of a link. A backlog then gets 19% and repair under 1%, and repair alone gets 15%.

[A third design](#one-pace-for-all-samples) has since replaced these rates. In the second, reports and records had no priority in the network. They are thin flows, which fairness serves at once, but they share the queue's delay and losses. [etcd had a flood of its own](rejoining.md#the-same-repeats-after-a-cut).

## Crossing once

- An area sends one copy to a far site. If that store is silent, it tries one more there.
- A backlog crosses before the near stores get it, so that the far ones never see it missing.
- A store that was level with a far one waits 8 s for the batches that it lacks, and copies from its neighbours first.
- Two stores that have missed the same batches start from opposite ends. We weighed making one wait for the other, but that needs a limit for a neighbour that is slow or full, and this needs none.
- A standby compares only with near copies, and waits while the other half's batch is still on its way. The wait ends after 90 s unless a near store says that it is catching up, so a lying half cannot prolong it.

What still crosses twice: the batches where two stores meet, and those that an area had put on its own centre's stores during a cut, if repair and the area reach them at the same time. If both halves of a pair stored the frames during a cut, each centre also gets the other's copy, once in each direction.

`Shipper` had 38 attributes. Its routes are now in `sender.py`, a pair's comparing in `comparer.py`, the promises in `teller.py` and the losses in `drops.py`.

## Measured

The study's layout has ten uneven areas with standbys. Each row is one run, on four cores that also ran tests. The design was changed by what these same cases showed.

| Case | 0.8.0 | Now |
|---|---|---|
| 100 ms and 1% loss: unacknowledged samples of the area of 280 PMUs, after 50 and 100 s | 31 and 66 s | 3 and 2 s |
| The same: traffic in the lighter direction, where 3.4 Mbit/s is needed | 11.3 Mbit/s | 3.4 Mbit/s |
| The same link, and the shipper of 1,000 PMUs alone, with no capabilities: unacknowledged over 2 minutes | Not run | A median of 3.2 s and 5.8 s at worst, at 26 Mbit/s and 7% of a core |
| A cut of 100 s on 8 Mbit/s: the most that an area had unacknowledged | 158 s after seven minutes, and rising (the study's) | 19 s after 45 s, and 10 to 12 s for the next three minutes. On starved cores, 36 s and then 15 s |

A whole cluster of 2,150 PMUs was too much for those cores, and its area of 1,007 lagged 17 s. With no standbys, on three cores that were 60 to 75% busy, that area had 1 to 3 s unacknowledged at 100 ms and 1% loss. That is four looks in 90 s, in which none of 31 records was late. So we put the lag down to busy cores.

### A cut of ten minutes

The link had 100 ms, 1% loss, and 30% more than its busier direction had carried before. The run was stopped 27 minutes after the cut had healed.

- The centre that had been cut off had every sample after 24 minutes.
- **The busier direction had not drained.** It carries the copies that the cut-off areas had put on their own centre's stores, although their standbys had stored the same frames.
- For the first four minutes, no area had over 20 s unacknowledged, and no record took over 2.3 s. Other work then filled the cores. Up to 67 s were unacknowledged, which fell to 48 s in the last four minutes, and 51 of 712 records were late. So the run shows no collapse, but it does not show a steady drain in both directions.

A half of a pair now puts nothing on its near stores while it reaches no far one and they cannot acknowledge. Its backlog later crosses as echoes. The price is one copy fewer of samples that are not acknowledged, which matters if the other half is down too.

### The same cut, with the busier centre surviving

That is the harder case, since the missed samples then cross in the busier direction. With 30% to spare, the link needs 37 minutes for them. In five runs, the centre that was cut off stored nothing, and its direction was back to its usual load within four minutes. But the busier direction lost 5 to 28% of its packets for minutes, and large areas fell up to 140 s behind. There were three causes.

1. [etcd's repeats](rejoining.md#after-a-long-cut) took up to half of the link.
2. A backlog shared its stripes with its area's new samples, which kept them busy. So repair took the spare room. A link with a backlog now has twice the stripes.
3. Repair's links open just after the cut, when the queue is already full. They took that delay for the link's own, and sent 340 kB/s of the link's 830. A link now also counts as full while it loses over 5% of its packets. The price is that a backlog hardly moves on a link that always loses that much. We weighed remembering each host's shortest delay, but a new and longer route would then stop the backlog.

In the first minute after such a cut, 0 to 5 of 28 records were late, the worst by 8 s. The two coordinators took the lead from each other while packets were being lost. In all later minutes of those runs together, 1 record was late.

With all three changes we ran only one cut, of 200 s, on a link of 6.1 Mbit/s. An area had at most 14 s unacknowledged after one minute, and 5 s after two and three. All five ledger members were level, without a rejoin. Two of 83 records were late, both in the first minute, by 0.1 s at most. We stopped it after three minutes, while repair was still copying. **So a steady drain after ten minutes is still not shown,** and nor is a rejoin on a full link: its one run came before the third change, and timed out at 9 to 18% loss.

### What the second design left

After the cut of 100 s too, about 10 s of the two largest areas stayed unacknowledged while the busier direction drained. The first design left none there. In the long run such a hole began just after the cut had healed. Probably those batches wait behind the older backlog, which itself waits for repair.

## One pace for all samples

We counted the bytes on the link by port, and the packets that its queue dropped. Six uneven areas of 300 PMUs in all ran with standbys, at 100 ms and 1% loss. The link had 30% more than its busier direction had carried, and the busier centre survived the cut. Each run had two cores, which were about 70% busy.

With the second design, the queue dropped 1,800 packets a minute, or 4%, long after the cut. New samples came in one burst in each window, on stripes that had just restarted their slow start, and the burst was larger than the queue. Those drops hit reports and records too. They also brought the loss near 5%, at which repair yields. So repair got under half of the room.

### The design

Every sender of samples now keeps the queue short, by one rule in `net/spare.py`. It replaces the rule of the empty queue in each window.

- A sender slows at once in proportion to the queue that its probes show, and also lowers its rate for later. It raises the rate while the queue is short.
- Each kind allows its own length of queue: a backlog 36 ms, and repair 22 ms. So the backlog takes the room from repair.
- New samples never go slower than about 1.1 times their own rate, whatever the queue, and faster once they are late. To beat that rate they allow only 15 ms. On a wide link they are thus as quick as before. On a narrow one they come evenly, which leaves an even room for the rest.

The price is that a sample on a narrow link, or on one whose delay wanders by over 15 ms, takes up to 1.8 s to cross. Repair also gets little beside areas of 0.8.0, which keep no pace. In the model it gets 2% of a link of which their bursts take 70%, where the second design got 15%, and over 12% if they take 45%.

### What failed in the model

| Option | What happened |
|---|---|
| New samples at no less than 1.2 times their rate | They left a lull of 0.3 s, which is too short to use when news of the queue takes 0.2 s. Repair got 5% of the link, and 15% at 1.1 times. |
| A full pause at 40 ms too much, and a rate that rises as fast as it falls | It worked on the real link, with 490 drops a minute. But repair alone swung between all and nothing, and kept the queue full for 38% of the time. |
| Lowering the rate for as long as there is a queue | Repair got nothing beside areas that keep no pace. A queue that lasts from 0.4 to 2 s now leaves the rate as it is. |
| No rule for losses | A sender whose first probe met a full queue took that for the link's own delay, and never slowed. The rule stays, but [no longer counts what the line itself loses](backlogs.md#a-line-that-loses-packets). |

### Measured

Each column is one cut of ten minutes, in which the other centre missed 495 MB. The figures are from the second minute after the heal on, unless they say otherwise. The third design's run had slightly different constants (28 and 40 ms), and lacked the last two of the fixes below.

| | The second design, 5 minutes | The third, 30 minutes |
|---|---|---|
| Packets that the queue dropped in a minute | 1,800 to 1,900 | 39 to 558, with a mean of 195 |
| Repair, of about 190 kB/s to spare | 77 to 93 kB/s | 91 to 169 kB/s, with a mean of 134 |
| How fast the gap between the centres' fullest stores closed | 4 MB a minute | In every minute, by a median of 6.5 MB. It was 300 MB at the end |
| The most that an area had unacknowledged | 4 s | 5 s |
| Late records; the slowest | None of 112; 1.5 s | None of 791; 2.0 s |
| The same in the first minute | None of 28; 3.7 s | None of 30; 1.5 s |

**So the link drains steadily, but we did not see it finish.** At this rate that takes about 75 minutes, where the spare room would allow 45. Neither run had the hole of 10 s that the second design had shown before, and we do not know what ended it.

The first 20 s after a heal are no better than they were. etcd's repeats and its clients' second requests keep no pace, and the queue dropped 2,500 packets in that time. After cuts of 100 s, one run of the second design had no late record. One run of an early form of the third had 4 of 30, the worst by 3 s ([FL2](bugs/fl2-records-late-just-after-a-cut.md)).

The study's three cases pass, each in one run on two cores.

| Case | Result |
|---|---|
| GS2: a cut of 100 s on 8 Mbit/s | No area had over 5 s unacknowledged from the first look on, none of 100 records was late, and the link carried 7.6 Mbit/s. |
| GS3: 280 PMUs at 100 ms and 1% loss | 3 s were unacknowledged, as with no loss. |
| GS4: a member restarts on that link, before the third design | The manual's wait ended after 16 s. |

## Three faults that only the whole fleet showed

[The run on separate machines](endurance.md) found these. Each now has a test.

1. **The standby of 1,000 PMUs never drained its spool.** Its new batches, which wait 3.2 s to be compared, filled the 8 MiB that a backlog may have in memory. They no longer count. The comparer also always took the newest batches first, so now the newest and the oldest take turns.
2. **After a cut, ten standbys sent every batch whole, for good.** One slow handshake had made a near home count as far. The cut had made them dial the near store that holds nothing, and they then waited for their sources to reach that one. A link's length is now read again each time, and a comparison waits for the area's homes.
3. **Areas that were refused for room sent everything to every store, every 5 s.** That took five times their usual traffic. Such a store is now offered one batch in 5 s. It is the newest, since a full store expires its old samples by the times that it turns away.
