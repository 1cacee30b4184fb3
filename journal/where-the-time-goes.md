# Where the time goes

## The questions

One machine of 32 cores cannot hold 1,000 areas at the manual's 12 to a core, and it has no network. So these need separate machines.

1. With 1,000 areas and 1,000 clients, where does a window's delay go, and how far is it from the least that the hardware allows?
2. What gives way first with more areas, more clients, long links, uneven areas, or the loss of the leader's machine?
3. After the work on speed, how far has each phase moved, do 2,000 and 4,000 areas now work, and does a stream in gzip reach clients over a real network sooner?

The smallest cluster for the first has 84 cores for the areas. The services, the stores, the sensors and the clients each need machines of their own, or their work would be counted as the areas'.

## The runs

The product was 21a2eff0. It ran on 24 AMD EPYC virtual machines: twelve of 8 cores for the areas, and three each for the services, the stores, the sensors and the clients. Each service machine had a coordinator, a ledger member and a gateway.
All links had TLS. The scenario was `hostile`, with a ringdown every 36 s and a tenth of the areas lying. Each load was run once.

**All figures are rough.** One core's speed differed twofold between machines, and their host took up to 35% of a machine's time. Traffic went through tunnels on the same cores.
A round trip took 0.7 to 3.7 ms, and a sync 0.2 to 0.9 ms. One connection from a gateway's machine to a clients' machine carried 72, 144 and 297 MB/s.

`bench phases` makes the tables, and its `--help` says how. Each area and coordinator notes when it reaches each phase, with its processor time and Linux's count of its wait for a core. The notes' own cost was not measured.
Times are in ms from the window's end, by the sensors' clock that was furthest behind. The clocks were up to 72 ms apart, and were measured at the start of each run. They then drifted by up to 8 ms more.

## 1,000 areas and 1,000 clients

**The slowest client has the record after 431 ms, and the hardware's limit is about 40.** The last frame leaves 33 ms before the window's end, so counted from there we take six times the limit.
On seed 9401, all 90 windows reached all 1,002 clients alike. Of 113 answerable modes, 112 were answered, and none of 188 misled. The times are medians over the 75 answered windows.

| Phase | Half done | 90% | The last | The limit | Where the time goes, up to the 90% | Why the last are last |
|---|---|---|---|---|---|---|
| The 1,000 areas report | 60 | 128 | 275 | −14 | An area **waits for a core for 74 ms**, computes for 7.9, sends for 0.2, waits for samples for 0.2, and is blocked for 0.8. | They wait 208 ms for a core, and have hardly more sensors (33, for 30). |
| Their 12 machines have reported | 85 | 152 | 275 | −14 | Each core has 10 or 11 areas, and all start at once. Over a whole window, the machines are 13 to 20% busy. | **Slower machines.** Two were last in 70 of 75 windows. Their host took 22 and 25% of their time, and at most 10% of the others'. |
| The leader reads the reports | 64 | 132 | 297 | −13 | It computes for 58 ms, and waits 81 for the areas. | It waits for those two machines. |
| The leader opens the rounds | | | 182 | −12 | It computes for 33 ms, and waits 35 for more votes. | In the slowest tenth of the windows, it waits 88 ms. |
| Areas answer the first round | 188 | 194 | 218 | −10 | An area computes for 0.3 ms in all rounds. | Not measured |
| Areas answer the second | 235 | 241 | 274 | −7 | | Not measured |
| The verdict | | | 319 | −6 | From the first round on, **the leader computes for 82 ms**, sends for 2, and waits 37. | |
| The ledger has the record | | | 330 | −3 | The leader computes for 2 ms, and waits 7 for two members and their disks. | |
| The 1,002 clients have it | 369 | 411 | 431 | 39 | **Sending.** Each gateway encrypts and writes 18 kB for 334 clients in turn. Its process uses 100 to 160 ms of one core in each window. | They are last in their gateway's turn. |

| Delay | Typical | The slowest 1% | The worst |
|---|---|---|---|
| To one client | 371 | 543 | 623 |
| To the slowest client | 431 | 606 | 623 |

No machine waited for its disk for more than 0.2% of the time. The areas used 12.6 cores, the stores 0.7, and the other services 0.7.

### How the limit is counted

| Step | ms | From |
|---|---|---|
| The last frame leaves, and crosses one link | −32 | 30 frames a second |
| The areas' arithmetic | 18 | 11 areas to a core, at 1.7 ms each. That is an earlier estimate of the roofline for a ringing area's whole window, and was not measured here. |
| The reports cross, and are read as they come | 1 | Half a round trip |
| Two rounds and the verdict | 7 | Two round trips of 2 ms, and 1 ms for each of three sorts of 1,000 short votes |
| The ledger | 3 | A round trip to a second member, a sync, and the hop to the first |
| 6 MB leave each gateway | 42 | The middle link, of 144 MB/s. The others give 20 and 83 ms. |

## Pushed further

The leader's figure is its processor time from the first report to the verdict. No run published a misleading mode.

| Load | 90% of areas; the last | Verdict | Slowest client: typical; p99 | The leader computes | Answered | What gives way |
|---|---|---|---|---|---|---|
| 400 areas on 48 cores | 91; 141 | 194 | 267; 395 | 104 | 103 of 105 | As at 1,000. The machine that lost 25% to its host was last in 37 of 42 windows. |
| 1,000 areas | 128; 275 | 319 | 431; 606 | 173 | 112 of 113 | See above. 17 areas were `silent` in a mean first version, and 37 of 97 windows needed a revision. |
| The same, in three sites 12, 28 and 40 ms apart | 107; 183 | 433 | 666; 969 | 221 | 65 of 65 | The leader was in the furthest site, so each round and the ledger cost 30 to 50 ms more. The slowest clients came 180 ms after the record. |
| The same, while the leader and its ledger member freeze for 3 s in six solves | 116; 219 | 381 | 627; **1,938** | | 78 of 78 | In the slowest five windows, the next leader opened its first round after about 1.3 s. The goal for the whole delay is 1 s. |
| 1,000 areas, 10,000 clients | 105; 176 | 235 | 1,144; 2,253 | | 44 of 44 | **Only 7,766 clients had got in after 85 s.** Each gateway used 0.6 to 0.9 of its one core. |
| The same, with the brief stream of 6 kB | 102; 221 | 260 | 427; 834 | | 22 of 22 | Only 5,736 had got in after 50 s, and each gateway's core was full. |
| 2,000 areas on the same machines | 241; 467 | 715 | 1,152; **5,203** | 565 | 74 of 74 | The leader's one core, and the gateways. A record has 56 kB, and some clients got theirs after the 4 s of P3. |
| 4,000 areas on the same machines, with three stores | | | **No record in 3 minutes** | | | See below. |
| The fleet: 5,000 PMUs in 40 uneven areas, on 24 cores | 364; 530 | 601 | 682; 888 | 56 | 105 of 105 | **More work.** The last area has 920 PMUs, and computes for 304 ms on one core, while its machine is under 14% busy. The fleet's last frames leave up to 300 ms late. |

**At 4,000 areas the cluster never started.** A store is one thread, and 1,000 areas take 0.23 of it, so 4,000 fill it. Areas then timed out and dialled again. Only 1,700 to 2,300 were connected to a store, which spent a fifth to a quarter of its time on handshakes.
The keepers wait 2 s for each store to say whether there has been a ledger. They never got all three answers, so no ledger was founded. [An earlier run](four-thousand-areas.md) of that size had twelve stores, and worked.
One starved area also crashed in its detector, on a window that had almost no samples.

**Gateways and stores both get worse under a crowd, where they should only get slow.** The gateways' cause was not traced. The benchmark's clients try again after 0.1 s and give up after 5, so we suspect handshakes with clients that have already left.

## What to speed up, in order

| Stage | ms over its limit | The machines were | So |
|---|---|---|---|
| The leader | 173, of which 58 pass while areas still report. It grows faster than the areas do. | Busy, on one core of eight | Give it less to do for each report and reply. At 2,000 areas, 48% of a profile's samples were in taking messages in, and 18% in the state machine with its solve. |
| The areas' close | 142 up to the 90% | Busy, but only for a tenth of a second in two | Do less after the last frame. Every ms of an area costs eleven here. The fleet's largest areas need the same, or more than one core. |
| The slow machines' tail | 72, as the leader's waits | Waiting | The tail shrinks with the close. An area cannot be moved or repeated, since only it has its samples. |
| The gateways | 59 | Busy, and sending | Send fewer bytes: a mode's `shape` and the lists of areas are over half of a record. Then use more than one core. |
| A failover | 1,300 | Waiting | Not traced. The ledger's election may be part of it, as a member froze too. |

The ledger, the disks and the rounds' own arithmetic are near their limits, and need no work.

## After the estimators' second pass

The swings' odds, the hidden disturbances and the newer ambient votes came after those runs. So 30786893 was timed in turn with 0.8.0 on one idle machine of 32 cores, by `bench delay --duration 54 --seed 9421`, with 400 areas and 1,000 clients.

| Three runs each | 30786893 | 0.8.0 |
|---|---|---|
| Cores, without the simulator | 5.37, 5.33, 5.73 | 5.06, 5.19, 5.09 |
| Of those, the areas | 4.68, 4.65, 4.98 | 4.12, 4.21, 4.17 |
| Delay, p99 in ms | 269, 274, 371 | 230, 246, 235 |
| Answerable modes right | 48, 48 and 48 of 53 | 51 of 54, and 48 and 47 of 53 |

**An area costs an eighth more, and the delay is a sixth longer.** The host held back the third run's processors for 124 s in all. No mode misled.
A ringing area now makes 3,328 arrays in a window, and a quiet one 813. The test that guards those counts allowed 2,600 and 780 in 0.8.0, and now allows 3,400 and 840.

## After the work on speed

The same 24 machines' layout was borrowed twice more, for 9 minutes each. The product was 0533759a for 1,000 areas and the fleet, and ce595b06 for 2,000 and 4,000. Each load ran once, on a new seed.
These were other machines than before, and their host took less of their time: 16% at most, where it took up to 35%. So part of each gain below is theirs. [Alternating runs on one machine](../docs/performance.md) are the fairer comparison.

**With 1,000 areas and 1,000 clients, the slowest client now has the record after 252 ms, where it took 431.** The p99 of 30 answered windows is 407 ms, where it was 606. All 47 answerable modes were answered, and none of 83 misled.
A record of 20 kB takes 9.6 in gzip, which moves the limit from about 40 ms to about 20. Counted from the last frame, we still take over five times the limit.

| Phase | Half done | 90% | The last | The last, before | The limit | Where the time goes, up to the 90% | Why the last are last |
|---|---|---|---|---|---|---|---|
| The 1,000 areas report | 44 | 76 | 126 | 275 | −14 | An area **waits for a core for 61 ms**, computes for 6.9, sends for 0.2, waits for samples for 0.8, and is blocked for 0.3. | They wait 115 ms for a core. The very last has more work too: 106 sensors, and 16 ms. |
| Their 12 machines have reported | 67 | 95 | 126 | 275 | −14 | Over a whole window, they are 11 to 15% busy. | **A slower machine.** The one that lost 16% to its host was last in 13 of 30 windows. |
| The leader reads the reports | 53 | 81 | 132 | 297 | −13 | It computes for 46 ms, and waits 49 for the areas. | It waits for them. |
| The leader opens the rounds | | | 104 | 182 | −12 | It computes for 19 ms, and waits 5. | |
| Areas answer the first round | 107 | 111 | 121 | 218 | −10 | An area computes for 0.3 ms in all rounds. | Not measured |
| Areas answer the second | 125 | 129 | 147 | 274 | −7 | | Not measured |
| The verdict | | | 185 | 319 | −6 | From the first round on, **the leader computes for 56 ms**, sends for 2, and waits 18. | In the slowest tenth of the windows, it computes for 71 and waits 40. |
| The ledger has the record | | | 211 | 330 | −3 | The leader computes for 2 ms, and **waits 23, where it waited 7**. | Not traced. etcd's leader is now on another machine. |
| The 1,002 clients have it | 232 | 246 | 252 | 431 | 20 | [Sending](stream-to-clients.md) | They are last in their gateway's turn. |

The areas used 9.2 cores, where they used 12.6. No machine waited for its disk for over 0.4% of the time.

| Load | 90% of areas; the last | Verdict | Slowest client: typical; p99 | The same, before | The leader computes | Answered | What gives way |
|---|---|---|---|---|---|---|---|
| 1,000 areas, 10,000 clients | 73; 117 | 165 | 499; 667 | Only 7,766 got in | 114 | 18 of 21 | Each gateway writes to 3,334 clients in turn. |
| 2,000 areas | 174; 267 | 296 | 372; 466 | 1,152; 5,203 | 156 | 25 of 25 | The areas' cores, at 21 areas each |
| 4,000 areas, with three stores | 730; 1,503 | 1,278 | 1,402; 2,007 | No record | 592 | 33 of 33 | The areas' machines are 52 to 67% busy, and 158 areas are `silent` in a mean first version. Each store's one thread is 73 to 91% full. |
| The fleet, on 24 cores | 346; 435 | 476 | 512; 570 | 682; 888 | 42 | 45 of 45 | The last area has 939 PMUs. It computes for 191 ms, partly while it awaits its later streams, which leave up to 300 ms late. |

One of the fleet's 91 published modes misled, and was not traced. None did in the other runs.

**On one machine, 1,000 areas showed no gain.** 77989b83 ran in turn with 0.8.0 on 32 cores, by `bench delay --areas 1000 --duration 40 --seed 9451`.

| Three runs each | 77989b83 | 0.8.0 |
|---|---|---|
| Cores, without the simulator | 13.2, 13.9, 13.2 | 14.2, 13.0, 13.7 |
| Delay, median in ms | 864, 830, 786 | 1,055, 669, 606 |
| Delay, p99 in ms | 1,202, 1,263, 1,502 | 1,272, 2,125, 973 |
| Answerable modes right | 47 to 49 of 50 | 43 of 49, and twice 33 of 39 |
| Seconds for which the host held its processors back | 748, 647, 551 | 337, 508, 397 |

Those runs were starved, and the new code's more so, so they say little about time. The areas took 11.4 to 12.0 cores there, and 9.2 on separate machines. An area has grown from 22 to 27 MiB, which was not traced. The comparison needs repeating on a calm host.

### What stands in the way

- **The areas' close, 90 ms over its limit.** Eleven areas share a core, and each computes for 6.9 ms after its last frame. [That code runs once in 2 s, and is cold](area-window.md#what-stands-in-the-way). Sending the votes before the swings [gained nothing](shorter-path.md).
- **The leader, 75 ms of computing after enough reports are in.** [Its page](leaders-time.md) gives each part beside its limit.
- **The ledger, 23 ms.** It was near its limit before, so this is the first thing to trace.

## Release 0.9.0

The release's code is 6d85bb8a. [The manual](../docs/performance.md) has its runs beside 0.8.0. **One goal was met, that for the leader's machine, and the others were missed.**
The first version and 0.7.0 ran in turn on another machine of the same kind, by `bench delay --duration 54 --seed 9881`. Each version has its own simulator, so their ringdowns differ.

| 400 areas, three runs each | Cores | Median delay, ms | p99, ms | Answerable modes right | Seconds for which the host held the processors back |
|---|---|---|---|---|---|
| The first version | 3.36, 3.31, 3.52 | 230, 238, 240 | 285, 286, 280 | 117 of 117 | 1, 2, 19 |
| 0.7.0 | 4.14, 4.04, 4.56 | 166, 140, 181 | 200, 191, 253 | 85 of 85 | 1, 1, 38 |
| 0.8.0 | 4.90, 5.50, 4.68 | 198, 252, 162 | 226, 345, 209 | 80 of 84 | 2, 125, 6 |
| 0.9.0 | 4.48, 4.58, 4.33 | 164, 177, 159 | 255, 264, 250 | 87 of 87 | 26, 46, 9 |

No mode misled. **On this seed, 0.9.0's p99 is no better than 0.8.0's,** and is worse than the 0.19 s of [an earlier seed and machine](area-window.md). Its 90th percentile was 214, 235 and 190 ms, against 223, 302 and 199.

To see whether the code had slowed since then, the same seed ran on a third machine, with `--timeline`, in turn with that earlier commit. The host became busy halfway through.

| Three runs each | Cores | p99, ms | Seconds held back |
|---|---|---|---|
| 459f044d | 3.86, 3.92, 5.42 | 191, 213, 595 | 1, 1, 500 |
| 0.9.0 | 3.97, 5.01, 5.19 | 192, 444, 521 | 1, 229, 629 |

The release's one calm run matches the earlier code's two. So its 0.26 s is probably the host's doing, and not the seed's or the code's, but one run does not prove that.

### An area, beside its roofline

A timer sampled 48 live areas of `hostile` for 72 s, on four cores, with the seed 9887 and the commit 11664c7d. The rooflines are [the earlier rough estimates](area-window.md#where-the-time-goes).

| ms a window | All | Of that, at the close | Roofline | Times the roofline |
|---|---|---|---|---|
| Reading frames, and timing their arrival | 1.1 | 0.5 | 0.05 | 21 |
| Decoding and cutting out | 0.7 | 0.4 | 0.05 | 14 |
| Mending, and choosing sensors | 0.7 | 0.4 | 0.1 | 7 |
| The fit, its confirmation and the rounds | 5.1 | 0.6 | 0.7 | 7 |
| Detection and its levels | 4.0 | 3.4 | 0.4 | 10 |
| The monitor's own steps, and energy flows | 0.8 | 0.8 | 0.05 | 15 |
| Building and sending reports | 1.0 | 1.0 | 0.1 | 10 |
| The ambient series, which is too young here for a fit | 0.6 | | 0.1 | 6 |
| Health | 0.3 | | 0.02 | 12 |
| Packing, shipping and acknowledging | 1.4 | | 0.25 | 6 |
| Links, the loop and the rest | 1.8 | | 0.15 | 12 |
| All | 17.4 | 7.1 | 2 | 9 |

Linux has 1.1 ms of that. An area sleeps 16 times in a window, and has 9 page faults.

### 1,000 areas on one machine

The host was calm this time, and held the processors back for 24 s at most. The command was `bench delay --areas 1000 --duration 40 --seed 9888 --timeline`. Figures are median ms, in three runs each.

| Stage | 0.9.0 | 0.8.0 | The limit |
|---|---|---|---|
| From the window's end to the last report | 251, 238, 296 | 314, 310, 301 | About 20: 31 areas to a core at 1.7 ms, from 32 ms before the end |
| To the verdict | 38, 40, 55 | 70, 57, 57 | 7 |
| To the first client, through the ledger | 7, 6, 8 | 7, 8, 7 | 3 |
| To the last client | 17, 19, 22 | 30, 24, 19 | Not estimated for loopback |

**An area's growth from 22 to 27 MiB was mostly the models,** of which each area loaded its own copy. They are [now shared](shorter-path.md#smaller-changes-each-by-itself), and an area takes 24. The other 2 MiB were not traced.
**The append's rise from 7 to 23 ms does not show on one machine,** although etcd's lead is moved there too. So it needs a network or separate disks, or came from those machines. It remains untraced.

### The loss of a centre

`bench delay --centres --duration 76 --fail-every 24 --seed 9884` puts 400 areas and their standbys in two centres with a witness, all on one machine. It freezes the leader's whole centre within 0.1 s of a window's end, and kills it 2 s later.
In three runs of three losses each, on 11664c7d, the worst delays were 1.96, 1.83 and 1.57 s. The first was a refusal's. Every window reached every client, 145 of 147 answerable modes were answered, and none of 251 misled.

Each run had five or more windows of about 1.5 s or over, so a loss can slow more than one. We did not trace them. [An election and then a takeover](failover.md#the-two-leaders-keep-apart) would explain the first window, and restarting 400 processes on the same cores may explain the others.
The machine was also loaded far more than without standbys: the median delay was 0.37 to 0.42 s.

## With standbys, in three sites

No table above has standbys, and a control room needs them. One machine cannot hold 2,000 halves, so these questions need separate machines too.

4. With 1,000 areas, a standby for each in the next site, three stores and 3,000 clients, where does a window's delay go, and what do the stores cost?
5. How soon is that cluster whole again after a site and the clients are cut off for 60 s, and after all stores and a site's areas lose power?

The smallest cluster for both has the 96 cores that 1,000 areas had before, and small machines for each service, the sensors and the clients.

### The runs

The cluster had 31 virtual machines. Each site had four of 8 cores for areas, and one of 2 cores each for a coordinator with its ledger member, a gateway and a store. The sites were 12, 28 and 40 ms apart, as round trips.
The sensors and the clients had machines of their own, with no added delay. It was borrowed three times, for 103 core-hours in all: before the work, halfway through, and after it.

**Each figure is from one run, and is rough.** The host took up to 38% of a machine's time, and the tunnels took a third of a core on a store's machine. b56f6088 and 486ab0ad ran in turn on the same machines, with the seed 9963 and 60 s each.
They met different ringdowns, since those follow the time of day. Both answered every answerable mode (44 and 32), and none of their 70 and 56 published modes misled. Every record reached all 3,000 clients alike.

**The slowest client typically has the record after 402 ms, where it took 524. The goal was 350, and the limit is about 130.** The p99 is 478 ms, where it was 584.

| Phase | b56f6088: half, 90%, last | Now | The limit | Where the time goes now, up to the 90% | Why the last are last |
|---|---|---|---|---|---|
| The areas report | 54, 137, 254 | 35, 83, 143 | −14 | An area **waits for a core for 57 ms**, computes for 6.3, sends for 0.2, and is blocked for 0.4. | They wait 120 ms for a core. Two machines lost a fifth of their time to the host. |
| The leader has read enough | 150 | 99 | 0 | It computes for 61 ms (90), waits 24 for its core, and 43 for the areas. | |
| It opens the rounds | 287 | 120 | 1 | It computes for 16 ms (48), and waits 6 (59). | |
| The verdict | 393 | 218 | 60 | **It computes for 62 ms** (71), waits 19 for its core, and 15 for replies. | |
| The ledger has the record | 421 | 295 | 73 | **It waits 66 ms, where it waited 21.** By its processor time, etcd's leader sat in the furthest site. In the old run it sat beside the coordinator. | |
| The clients have it | 477, 510, 524 | 344, 393, 402 | 130 | Each gateway writes 10 MB to its 1,000 clients in turn. | They are last in their gateway's turn. |

Figures in brackets are b56f6088's. No machine waited for its disk for over 0.8% of the time.
The limit adds these to the earlier one: 14 ms for the furthest reports, two rounds of 28, and a commit of 12. The record then needs 14 ms to the furthest gateway, and 10 MB at 240 MB/s take about 42. That rate is within those measured earlier, and was not measured again.

| With no fault | b56f6088 | Now | Goal |
|---|---|---|---|
| Windows that were revised | 29 of 29 | 22 of 27 | 1 in 20 |
| Revisions for each window | 2.0 | 0.9 | |
| A store's core | 0.36 to 0.41 | 0.33 to 0.36 | 0.33 |

Each change's own gain is on its page: [the areas](area-close.md), [the leader's count](fewer-steps-in-a-count.md) and [its intake](the-usual-report.md), [the waits and revisions](who-waits-for-whom.md), [the stores](stores-under-a-thousand-pairs.md), and [the gateways](stream-to-clients.md).

### After a fault

`bench phases probe` kept asking for a replay, the leader, the backlogs and `status --wait`. The figures are seconds from the fault's end until each stayed well. The first column is 0630d9b7, on other machines and the seed 9961.

| | Before | Now | Goal |
|---|---|---|---|
| **A site and all clients are cut off for 60 s.** Every client is current | 123 | **16** | 10 |
| A replay works | 62 | 1 | 10 |
| No area has a backlog | Not within 148 | 78 | 120 |
| `status --wait` passes | Not within 148 | 83 | It does |
| Changes of the lead | 5 | 0 | 1 |
| **All stores and a site's areas lose power for about 20 s.** Every client is current | 1 | 2 | 10 |
| A replay works | 119 | 4 | 10 |
| No area has a backlog | Not within 136 | 69 | 120 |
| `status --wait` passes | Not within 136 | 70 | It does |
| Changes of the lead | 0 | 0 | 1 |

In the last run, all 183 windows around the faults reached every client alike. Of 220 answerable modes 219 were answered, and none of 386 misled. The samples were not compared with the sensors' in these runs.

Halfway through, at 8086ac9a, the clients took 11 s. That code made almost no revisions, [at the price of a promise](who-waits-for-whom.md), so each client had about half as many records to fetch. Its backlog had not drained after 104 s, and [the later pacing](backlogs.md) mended that.

### Without standbys

**In one site, 1,000 areas showed no gain.** On the same machines, with 1,002 clients and the seed 9964, the slowest client typically took 233 ms with b56f6088 and 238 with 65287246. The goal was 125.
An area computed for 5.7 ms at its close, where it took 6.3. But the leader computed for 114 ms, where it took 105, while the host took 4% of its machine in place of none. Replayed reports show [a quarter less](fewer-steps-in-a-count.md) after the last report, so one run cannot tell these apart.

On one machine of 32 cores, `bench delay --duration 54 --seed 9972 --timeline` ran 400 areas in turn. The host was busy in the first two pairs of runs.

| Three runs each | edabb250 | b56f6088 |
|---|---|---|
| Cores | 5.46, 5.62, 4.06 | 5.69, 5.99, 3.69 |
| Median delay, ms | 223, 219, 130 | 278, 275, 131 |
| p99, ms | 273, 275, 168 | 363, 367, 187 |
| Seconds for which the host held the processors back | 166, 145, 1 | 266, 242, 4 |
| Answerable modes right | 95 of 95 | 95 of 95 |

**The one calm pair shows a p99 that is a tenth shorter, and no fewer cores.** The other two favour the new code, but the host held the old one back for longer. No mode misled.

So we ran it again, on 53cb4e72 with the seed 9973 and no timeline, and the host was calm throughout. **The p99 is three tenths shorter, and the cores are 6% fewer.** The goals of 120 ms and 3 cores are missed. No mode misled.

| Three runs each | 53cb4e72 | b56f6088 |
|---|---|---|
| Cores | 3.88, 3.69, 3.81 | 4.18, 4.04, 3.99 |
| Median delay, ms | 127, 125, 133 | 154, 153, 152 |
| p99, ms | 162, 147, 169 | 232, 246, 196 |
| Seconds for which the host held the processors back | 1, 1, 1 | 4, 2, 1 |
| Answerable modes right | 29 of 33, and twice 27 of 30 | 25 of 27, and twice 27 of 30 |

The fixes that came between b56f6088 and 0630d9b7 cost nothing that shows. On a calm host and the seed 9971, those took 4.05, 4.06 and 3.94 cores before, and 3.95, 4.04 and 3.90 after. The p99 was 225, 235 and 252 ms before, and 205, 241 and 227 after.

### The promises afterwards

The outside rig's plan `full` ran on 486ab0ad, with 40 areas, 80 faults and the seed 9975. It found breaches of promises 12, 20, 27, 28 and 140. b56f6088 breaks the same five, by the known bugs JS18, FC3, JE1, NJ5 and PC27.
None of 1,069 published modes misled, and 109 of 119 answerable ones were answered. `drill upgrade` from b56f6088 passed on idle cores, and lost no window while one machine at a time changed over.

### What stands in the way

- **The areas' close, 97 ms over its limit.** Eleven areas share a core, at 6 ms each. The C loops are a fifth of that, and [the rest is spread evenly over rules in Python](area-close.md). Only fewer rules, or detecting before the last frame, would change it much.
- **The leader's 139 ms of computing.** A report costs 70 µs, against a limit of 10, and [no part of the profile stands out](the-usual-report.md).
- **etcd's leader is not placed by distance,** which cost 45 ms in the last run. That alone would nearly meet the goal of 350 ms, and it is the next thing to build.
- **A pair's halves do not report the same swings,** and a swing that either sees must be listed. So most windows of a ringing grid are revised once, which also doubles what a crowd must fetch after a cut.

## Wrong guesses

- We took the stores' collapse after a fault for slow accepting alone. Once that was mended, replays worked, but the backlog still did not drain.
- We expected the areas to be the largest part, as they are on one machine. The leader's own computing is as large at 1,000 areas, and twice as large at 2,000.
- We expected the last areas to be the largest. They are the ones on the slowest machines, except in the fleet.
- The first tables went by one sensors' machine, whose clock ran ahead of the others by 2.5 ms a minute. That added up to 67 ms to the later runs, and showed only because no area reported early any more.
