# Rejoining from the old copy

## The problem

A member that starts beside a quorum [takes a new identity](start-gate.md#with-a-quorum-alive), since its disk may be an old one. Up to 0.8.0 it then copied the whole ledger from the leader. At 100 ms and 1% loss that took 63 to 118 s with a ledger under 1 MiB, and stopped the manual's loop for patches (GS4).

One connection would carry that much in 6 s. But until a learner has answered, etcd's leader sends it the same first megabyte again at every heartbeat, and all later entries queue behind those copies.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Let a disk go on under its old identity if a witness has its digest | That proof exists, but covers only an orderly stop. After some minutes away, the leader would repeat the missed entries in the same way. |
| Append the leader's entries to the old disk, and keep its identity | An old disk may also have forgotten a vote in an election that is under way. With five members, a quorum's answers need not show that. |
| BBR on etcd's sockets | It needs a privilege or a setting of the kernel. |
| Pass etcd's traffic through [stripes](long-links.md) | Every record would depend on the keeper's event loop. |
| **A new identity, on the old copy** | Chosen. The gate and its proofs stay as they are. |

## How it works

The keeper gives up its vote and sets its folder aside, as before. It asks a voter of its own site for the entries after its log's end. It then copies its own database, and writes its log again with the learner's id and those entries. So the leader's first probe fits, and only the last few seconds cross the link.

**No old disk votes.** The old id has been removed. The new one has never voted or acknowledged anything, so it has nothing to forget. Its log is a prefix of some leader's, which is all that Raft asks of a follower's log, and the leader cuts off an end that was never committed. That holds within one ledger and [generation](start-gate.md#generations), so any other copy is not used. The learner is promoted only once it has all that was committed.

**No damage is kept.** The whole copy is checked before it votes, as a new one is. Its head must also equal a voter's at the same revision, which shows a write that it once skipped. If a check fails, if etcd fails, or after 120 s, the next attempt begins with an empty folder. So does the rejoin of a member that had found damage. The old folder is deleted only after the checks.

## What we had missed

A rejoin used to check the leader's copy, by copying it. Without that, the storm's flipped bit on the leader waited for the scrub's ten minutes, and the storm failed. A member that reuses its copy now asks the voters to check theirs.

## The same repeats after a cut

The repeats also hit a voter that was only cut off. After a cut of 60 s on a link of 6.8 Mbit/s, the leader sent 60 to 90 kB/s to each far member, where 10 is usual. Three minutes later neither could answer a read. Their keepers restarted them after 10, 48 and 96 s, but each longer wait left more to be repeated.

Only new connections drop the queued copies, and one copy has to arrive first. So `standstill.py` restarts etcd in place as soon as its log has grown and then stood still for 2.5 s, while the others have a quorum. Each round leaves less to send. A learner is treated in the same way.

## After a long cut

With a cut of ten minutes, and a link that the samples kept full, those restarts took six minutes for one member and eight for the other. Each round brought one megabyte of seven. Meanwhile the repeats took the room that the link had to spare.

**A design that failed: keep the identity, and add the missed entries to the log.** The keeper fetched them from a voter while etcd ran, and appended them at a restart (`ledger/missed.py` in commit 2db7282f). That is safe, as the disk was never out of its sight. Three runs showed why it does not help.

1. The 7 MB timed out on the full link, and were asked for again. With 10 to 28% of all packets lost, the coordinators changed leader eight times, and 5 of 28 records were late. Entries are now compressed, to a sixteenth.
2. Both members then restarted every 20 s, each time with 80 new entries. We blamed the repeats of those few, and left etcd alone for 90 s after each restart.
3. In those 90 s it got nothing. The leader goes on from the last entry that the member has *acknowledged*, whatever its log holds. So the first megabyte has to arrive in any case.

**Chosen: it rejoins.** A learner is probed from the leader's end, so the old copy and the fetched entries count. A voter does that once it is 128 entries behind others that have a quorum, and has stayed so for 6 s. It gives up its vote for some seconds. We first argued that one so far behind could not have helped to commit anything, and forgot that it is needed for the next election ([NL1](bugs/nl1-cut-from-the-leader-drops-a-vote.md)). So it must reach the leader itself, and a quorum of others must be level. On a short link it catches up first. `standstill.py` stays for shorter cuts, and for learners.

Its first run fetched nothing, and ended by copying the whole ledger. That centre had led until the cut, so its logs ended with entries that were never committed, and no voter could continue them. The same would have slowed any leader that lost power. A rejoin now asks from its last committed entry, and only of voters that are level.

A member that had only been paused for 40 s also rejoined as soon as it woke, since the pause counted towards those 6 s. The keeper now counts its own looks.

## Measured

At 100 ms and 1% loss, with a ledger of 0.7 MiB, a member voted 8 s after its machine's service had started, and the manual's wait ended after 12 s. On starved cores the wait took 41 s, of which the rejoin was 3.5 s. An empty disk there took 12 s to copy the ledger. After the cut of 60 s, both far members had a leader again within 72 s, on starved cores. After a cut of ten minutes, on a link that the samples kept full, the first of two members voted 43 s after the cut had healed. Each is one run, and no large ledger was tried.

## What is left

An empty disk still copies everything from the leader, and so does one that is further behind than a voter's log reaches. It could begin with its neighbour's database in the same way.
