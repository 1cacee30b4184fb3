# Short gaps between etcd's leaders

etcd now holds every election: see [the last section](#etcd-holds-its-own-elections). The sections before it describe the two designs that it replaced,
and the faults that any design must handle.

## The problem

Across three sites, a ledger leader that lost its inbound packets cost 1.65 and 1.76 s, against a goal of 1 s
for any one machine. etcd's log was set to errors only, so nobody could see why. We turned it on, and built
`bench ledger_elections`: three members in their own network stacks, 20, 40 and 60 ms apart, with a client
that appends every 50 ms. Times below are that client's longest append in each fault.

## What the log showed

With `election_ms = 400`, as that deployment had it (8 faults: median 1.38 s, worst 2.39 s):

    0.000  the leader goes deaf, and keeps sending heartbeats
    0.739  it steps down, "since quorum is not active"
    1.058  a follower stands, and the other ignores it: its own timer has not run out
    1.211  the other stands
    1.335  it leads

So there were two timeouts in a row, each between one and two times `election_ms`. A leader cut both ways costs
only the second (median 0.76 s). The append that sat out its 1 s timeout was not a separate fault: there was no
leader for that long. The 2.39 s was another thing. The cut before it had healed 4.6 s earlier, but TCP's
back-off still held up a stream between the two survivors. [The cure](bugs/pc11-ledger-down-after-a-cut.md) came later, and the benchmark
leaves at least 6 s between cuts.

## What was tried

| Step | Deaf: median, worst | Paused: median, worst | Faults of each |
|---|---|---|---|
| 250 ms, as released | 0.97, 1.28 | | 8 |
| The deaf leader hands over; 250 ms | 0.88, 1.70 | 0.52, 1.24 | 20 |
| the same at 200 ms | 0.46, 1.07 | 0.53, 1.56 | 20 |
| the same at 150 ms | 0.40, 1.20 | 0.47, 1.57 | 20 |
| One member waits half as long; 250 ms | 0.43, 1.34 | worst 0.88 | 30 |
| the same at 180 ms | 0.36, 1.02 | worst 0.68 | 30 |
| **and a deaf leader falls silent; 200 ms** | 0.43, 0.78 | 0.50, 0.70 | 20 |

The last row is a new seed on an idle machine. On one with a load average of 200, its worst were 1.00 and 0.99 s.

**Handing over.** The others still hear a deaf leader, so its keeper, seeing a read go unanswered, has it name
a successor. That leads 0.15 to 0.2 s after the cut. But etcd passes the word only to a follower known to have
the whole log, which is never so with an entry in flight: a quarter of the faults. So after one `election_ms` of
silence the keeper also pauses etcd for two. Killing it would do as well, but a restarted etcd can take 5 s to serve.

**Shorter timeouts did nothing for the worst case**, which we had not expected. Pre-vote does not stop two
followers with equal logs from granting each other and then splitting the vote. That happens when their timers fire
within one one-way trip, which was about a quarter of elections, and up to three times running. A shorter
timeout makes each round cheaper and a split likelier. etcd draws its timer from [T, 2T), so a member with T/2 always
stands before one with T, and a second split cannot happen. Three members would need T/2, T and 2T to have
that in every pair, and the longest would hold the others off. Instead one member has T/2 and gives the lead
back whenever all are up.

**Two leaders on one machine.** On real machines at 1,000 areas, five single failures cost over 1 s, up to
1.31 s. Each deposed the coordinator, and in at least four the same machine led etcd: a standby cannot claim until the election is
over. The keeper already reads the head, which names that coordinator, so it moves the lead elsewhere. That costs each
append a hop between sites, and the usual delay rose by 0.03 to 0.06 s, though the fit changed between those runs too.
Losing etcd's leader then cost at most 0.88 s, where it had cost 1.31. But we had guessed that this would bring every
fault under 1 s, and it did not: a deaf coordinator alone still costs 1.26 s at 1,000 areas.

## Slow disks

With all five disks capped at 40 IOPS, there were 37 elections in a minute, and the keepers ordered 26 hand-overs. A leader's keeper
took a slow read for a cut. Each row is one run on the same nine machines.

| Step | Elections a minute | Windows missed |
|---|---|---|
| As released | 37 | 6 of 30 |
| Test the network and not a read; and in a storm, restart etcd with a wait of six measured syncs | 3 | **9 of 30** |
| Also save the database every 10 s in place of 0.1 s, and compact every 256 revisions in place of 16; restart in turns | 2 | 0 of 30 |
| The same with no restarts, for three minutes | 6 | 0 of 90 |
| **And the network test keeps its connections**, for three minutes on a new ledger | 0.3 | 0 of 90 |

We had guessed that the elections were the harm, and built the obvious cure: keepers read the sync time from etcd's metrics,
and restarted it with a longer wait. That ended the storm and missed more windows, since a restart on such disks takes over
10 s. Even under a steady leader, records took 2 to 3 s. The disks were busy with etcd's saves of its database, which no
promise needs. Once those were rare, the restart never fired at 40 IOPS. At 20 it fired and did no good (42 of 45 missed), and
neither did a fixed wait of 3 s (27 of 30), as appends then outlast the coordinator's 1 s. So it was deleted.

The network test first asked the followers for their status, and still handed over every 4 s: a status reads the revision,
and that waits for a save of the database. It now asks for their version. It then cancelled the slower answers, which closed
their connections, so the next test had to wait for a handshake, and three in three minutes failed. With the saves 10 s apart and no other bound, the test of a
full quota did not recover, probably as its fast writer overshot the quota. So a save also follows every 256 changes.

A real cut costs about the same as before. Side by side on a busy machine (`bench ledger_elections --each 6 --seed 6`), the longest append
under a deaf leader had a median of 0.36 s and a worst of 0.59 s, against 0.35 and 0.48 s. Cut both ways, it had 0.39 and 0.47 s, against 0.42 and 0.77 s.

## Wrong guesses

- The probe first waited for the nearest follower's round trip. When that follower died, the leader handed over
  for nothing, sometimes to the dead one, and etcd drops writes while it tries. One longest round trip was still
  too short, as a read can queue behind another's. It waits two.
- A claim compared only the epoch. So after a ledger stall, a standby deposed a healthy coordinator even when the
  awaited append landed first. It compares the head's hash too.

## The keepers call the elections

At 20 IOPS a sync takes 0.4 to 0.5 s, and nearly every window was missed. `bench slow_disks` repeats this on any machine, by having strace hold
each sync back. It delays each sync alone, so it does not show syncs that queue behind one another on a real disk. There were three causes.

- Requests gave up after 1 s, though a write takes up to 1.7 s on such disks and a read up to 2.8 s.
- Each request was repeated every 100 ms, and each repeat of a write cost another sync.
- etcd's timer cannot serve. A candidate waits 0.2 to 0.4 s for votes, and a voter must sync before it answers, so no election can end. etcd takes its timer only
  at its start, and a start takes 12 s on such disks.

| Design | Outcome |
|---|---|
| A fixed long timer | Every loss of the leader would cost 3 to 6 s. |
| Restart etcd with a longer timer when disks slow down | Tried above. It missed 42 of 45 windows. |
| **A long timer, and the keepers call elections** | Chosen. A keeper gives its own etcd Raft's message `MsgTimeoutNow`, on the peers' port. |

The keepers' rule replaced the tie-breaker, the restart for longer round trips, the successor that was chosen ahead, and the pausing of a deaf leader.
Its price is a second dependence on etcd's internals, after the log's format. If a later etcd ignored the message, elections would take 3 to 6 s, and a test would fail.
Safety does not rest on it, since Raft allows an election at any time. A keeper sees its etcd waiting for the disk in `/proc`, which costs no write.

| Step, with syncs of 0.4 to 0.5 s | Windows missed | Delay: median, worst |
|---|---|---|
| 0.4.0 | 17 of 18 | |
| The keepers' elections, and requests that wait 4 s | 0 of 19 | 1.64, 3.24 s |
| Repeats are spaced out while answers are slow | 1 of 40 | 1.2, 3.31 s |
| **The leader's read before an append races a read through the log** | 4 of 161, all in one run of four, on an overloaded machine | 1.5, 3.44 s |

Side by side on a quiet machine, with 40 areas, 0.4.0 missed 48 of 48 windows and the final design none, with a median delay of 0.56 s.

We had taken reads for the cheap part. On slow disks a read by etcd's read index took longer than a write, up to 2.8 s, and the one before an append lost the window in which the disks slowed down.

What went wrong on the way:

- The term in etcd's status is that of the last applied entry. After a lost election it is too low, and a message with that term was ignored, which cost 1.8 s.
  A candidate ignores the message too. Each turn now names a higher term, which makes the member a follower first.
- etcd gives no status until it has had a leader, so after a restart of all members nobody called the election, and writes waited 5 to 6 s. The first member of the start plan now stands, with the ids from its log. On a busy machine it then deposed a leader that etcd had just elected by itself, and we first blamed the test that showed it. It now stands only if its log's term has not risen since the start.
- etcd's own time limit for a request is 5 s plus twice its timer. A learner whose announcement arrives inside its copy of the ledger waits that long, in about one join of four.
  That had grown from 5 to 11 s, so the keeper restarts such a learner once.
- When each keeper asked both others twenty times a second, three idle keepers took 0.09 cores, where 0.4.0's took 0.025. Asking only the leader until it is late brought that to 0.05.
  etcd's heartbeats no longer time anything, so their default went from 20 to 100 ms, and three idle etcds from 0.08 to 0.03 cores.
- etcd takes no write during a hand-over, for as long as its timer. Handing the lead back to a member whose cut had just healed cost up to 1.5 s, so a read through that member must succeed first.
- A request that nobody waited for was cancelled after 6 s, which used to be just after etcd gave up on it. Now that closed connections, and hedges after a cut needed new handshakes.

## etcd holds its own elections

This ends LG54 and LG55, and replaces the design of the last section, which is in commit 8cd2ecb0.

Both bugs came from having two authorities. A keeper's patience went by TCP's least round trip, so a sudden delay looked like a dead leader. And a keeper could call an election just after etcd's own.
That design also forged Raft's messages and read etcd's threads in `/proc`.

Each row is `bench ledger_elections --each 7 --seed 51`, with the three designs side by side on four busy cores. It gives the longest append, as the median and the worst, in seconds. 

| The leader | The keepers' elections | etcd, 500 ms | etcd, 1,000 ms | **etcd, 800 ms,** run later |
|---|---|---|---|---|
| hears nothing | 0.39, 0.60 | 1.63, 2.18 | 2.62, 2.96 | 2.28, 2.65 |
| is not heard | 0.37, 0.66 | 0.98, 1.60 | 1.49, 2.60 | 1.32, 1.56 |
| is cut off | 0.38, 0.55 | 0.83, 1.24 | 1.57, 2.71 | 1.39, 2.52 |
| is paused | 0.45, 0.71 | 0.94, 2.20 | 1.76, 2.69 | 1.48, 3.45 |
| is killed | 0.47, 0.58 | 0.80, 0.94 | 1.32, 1.73 | 1.21, 1.63 |
| is stopped in order | 0.18, 0.21 | 0.20, 0.27 | 0.22, 0.28 | 0.31, 0.87 |
| Terms in 7 jumps of the round trip from 1 ms to 0.5 s (seed 52) | 7 | 0 | 0 | 0 |
| Windows missed with syncs of 0.4 to 0.5 s (`bench slow_disks`) | 0 of 79 | 0 of 79 | 0 of 79 | 0 of 29 |

No append took over 3.5 s, when a window is called overdue. A first run at 800 ms shared its cores with two whole clusters, and had three such appends in 28 faults, the worst of 11.5 s. Our first try at LG54 jumped from 20 to 60 ms up to 0.5 s, and caused no election in any design: it takes a jump from almost nothing.

### Why 800 ms

The table above favours 500 ms. Harder cases do not. Each has seven or eight faults.

| The leader is lost | The keepers' elections | 300 ms | 500 ms | 750 ms | 1,000 ms |
|---|---|---|---|---|---|
| with round trips of 0.3 to 0.5 s | not run | never elects | 14.8, 23.0 | 6.1, 7.0 | 5.9, 15.2 |
| with syncs of 0.45 s | 2.8, 3.4 | 4.3, 4.4 | 3.6, 6.2; in another run 4.0, 7.2 | 3.7, 6.3 | 3.9, 6.3 |
| with the leading coordinator (`drill pause-both-leaders`): the worst delay | not run | not run | 1.3 | 1.7 | 1.9 |

At 500 ms a vote cannot return before the next election, so seven faults took 35 terms. From 750 ms on that ends, and anything longer only leaves a deaf leader less of the deadline.
800 ms is the nearest whole number of the heartbeats that 0.6.0 saved in its configurations. One pair of runs suggested that heartbeats of 50 ms help on slow disks. A second showed no difference.

**The price is the goal of 1 s at worst while a machine fails.** Only the keepers' elections met it. They also lost no window when slow disks and a lost leader came together, where etcd's lose one or two.

### A leader that loses packets

We had expected etcd to handle every single fault. The promises' rig showed one that it does not: a fifth of the leader's packets were lost for 30 s, enough heartbeats came through, and ten windows in a row were late or missed.
The keepers' elections had deposed such a leader at once.

This was LG56. Now a leader's keeper stops its etcd for four timeouts if TCP has had to send over 5% of its packets again to most members, in four of the last six looks, which are 0.4 s apart.
It does so at most once a minute. Slow disks and starved processors cause no resending, and a sudden long round trip causes only a burst.

| A fifth of the leader's packets are lost | Longest append in 5 faults: median, worst | Windows late or missed in the rig |
|---|---|---|
| The keepers' elections | 0.42, 0.93 | 0 in 2 faults |
| etcd alone | 2.72, 5.18 | 10 in 1 fault, and 4 in 2 more |
| Restart once a read has waited 1.2 s while TCP is resending | 1.51, 3.44 | 5 in 6 faults |
| The same, but stay down for two timeouts | 1.71, 1.82 | 11 in 6 |
| The same, for four | not run | 4 in 6 |
| **By TCP's counters alone** | 2.04, 2.49 | 1 in 6 |

The appends are from `bench ledger_elections --kinds lossy --round-trips-ms 2 2 2`. Each row had its own seeds for the rig, and the samples are small.

Waiting for a slow read was the mistake: by then windows were already at stake, and it could take ten seconds to come. `/proc/net/tcp` shows only a resend that is under way, which is rare even at that loss.
The counters show the loss within about 2 s. An etcd that restarted at once was often elected again, as one that starts stands early. A hand-over was not tried, since it must cross the same bad links, and blocks writes meanwhile.

### What stays

- The hand-over at an orderly stop, and from a damaged copy.
- One rule for restarting etcd, in place of three: it has had no quorum for some election timeouts, although a quorum's keepers answer. That covers a hung etcd, connections that wait for TCP after a cut (PC11), and a lost announcement.
  The wait is 3 timeouts if a keeper has just returned from a cut, 12 otherwise, and 30 after a start, doubled each time so that a large copy can arrive.

The lead is no longer moved away from the leading coordinator's machine, so the loss of that machine can cost an election and then a takeover. [That move came back later](failover.md#the-two-leaders-keep-apart), within a site.

### Open ends

- A leader that loses packets still costs a window now and then, and is not replaced if it was within the last minute. Followers that lose packets restart their own etcd, which helps nobody.
- If the goal of 1 s matters, the cheapest way back is probably a hint and not a second authority: a keeper that sees its own etcd die could tell the others at once.
- AD6 is unchanged. With syncs of 0.7 or 1 s, both designs miss most windows, and neither holds an election. AD51 and AD54 cannot be shortened while the start gate stays.

## The figures at release 0.7.0

### Measurements

These ran on four cores of a busy AMD EPYC machine, with etcd 3.5.30.

`./run bench ledger_elections --each 7 --seed 51` puts three members 20, 40 and 60 ms apart, where an append takes 0.1 s. A window can be `overdue` only if an append takes over about 3.4 s.

| The leader | Longest append: median, worst |
|---|---|
| is stopped in order | 0.3, 0.9 s |
| is killed | 1.2, 1.6 s |
| is paused, or is cut off | 1.4, 3.5 s |
| hears nothing, but is still heard | 2.3, 2.7 s |
| stays, while all round trips jump to 0.5 s | 1.1, 1.4 s, with no election |

`./run bench slow_disks --areas 6` makes every sync take 0.4 to 0.5 s, as on disks of 20 IOPS. None of 29 windows was missed, there was no election, and the worst delay was 2.4 s. Losing the leader as well holds an append up for 4 to 6 s.

`./run bench ledger` appends estimates of 400 areas, at 7 kB each, on loopback with 32 cores. An append takes 5 ms, and 17 ms at p99. A sealed record in a year's catalogue is found in 23 ms.
Once sealing has begun, etcd takes about 200 MiB beside a database of 134 MiB.

`./run bench ledger_storm` strikes with cuts, restarts, and empty, old and damaged disks, and checks every acknowledged record. With `--longest-cut-s 60`, and `--seed 8803` or `--members 5 --seed 8805`, none of 2,112 was lost or altered in 32 faults. Records were taken again at most 8.4 s after each.

### Measured again after the work on speed

These ran on three busy cores, on commit 1916dc25 or within an hour of it.

| Trial | Result |
|---|---|
| `bench ledger_storm --longest-cut-s 30 --seed 9103` | None of 946 records was lost or altered in 16 faults. Records were taken again within 8.5 s. |
| The same with `--members 5 --seed 9105` | None of 1,124 in 16 faults, and within 4.5 s. |
| The round trip jumps from 1 ms to 0.5 s, 12 times | No election. The longest append took 1.7 s. |
| All members restart, 10 times (`test_lg55_*`) | One election each time. |
| `bench delay --areas 20 --clients 10 --duration 240 --fail-every 14 --seed 9170` | In 17 faults, none of 120 windows was missed. **The worst delay was 1.48 s,** against a goal of 1 s. |

A follower stands after 0.8 to 1.6 s, so only a shorter timer can meet that goal. We tried one again, with `bench ledger_elections --kinds paused` and the least timer lowered.

| The leader is paused, with round trips of | 800 ms: longest append, median and worst | 400 ms |
|---|---|---|
| 1 ms, in 12 faults | 1.11, 1.34 s | 0.56, 0.79 s |
| 0.3 to 0.5 s, in 4 faults | 4.7, 6.5 s, in 6 terms | 14.4, 15.3 s, in 32 terms |

The shorter timer saves half a second where no window is at stake, and triples an outage where windows are. So it stays at 800 ms.
Moving etcd's lead off the leading coordinator's machine cannot meet the goal either, since the first row has no coordinator in it.
A timer that is chosen from the round trip was not built: etcd takes it only at its start, and links and disks slow down later.

### The lines that were not saved

The work on the ledger and the time was meant to remove 800 lines, and removed about 240. A last search of `ledger`, `cluster`, `protocol` and `net` found no unused name,
apart from two fields that peers of 0.6.0 need. Every mention there of an earlier release concerns stored data, which must still open.

[LD1](bugs/ld1-leader-lost-after-a-cut.md) is a further open end.
