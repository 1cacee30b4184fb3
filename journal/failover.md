# Who leads, and when a standby takes over

## The problem

One of three coordinators must finish each window within 4 s, and a single machine's failure should
cost at most 1.5 s. A leader can fail in ways that it cannot see: paused, or cut off one way from
the areas, its peers or the ledger.

## What was weighed

| Option | Why not, or why |
|---|---|
| An etcd lease | An earlier trial lost a renewed 3 s lease in 5 of 20 pauses of etcd's leader. A lease also says only that the leader reaches etcd, and nothing of the areas. Not built. |
| The leader reports that it is stuck | Needs a rule for each way of being stuck, and a paused leader reports nothing. Dropped on paper. |
| **Standbys watch for progress** | Chosen. Areas report to all three, so a standby knows when it could have begun. If no checkpoint or record follows within 0.35 s, it raises the epoch. One rule covers every cause. |

A needless takeover is cheap, because the new leader resumes the solve, and safe, because the append
is fenced. That is what allows so short a wait.

Three additions were needed, each with a test in `tests/protocol/test_stories.py`:

- A new epoch, and a leader that is unheard but still appends, get 1 s instead of 0.35 s. Otherwise
  two coordinators that cannot hear each other take turns for ever.
- A leader that hears clearly fewer areas than a peer holds back. It would otherwise make steady
  progress, at publishing refusals.
- A round never closes on a minority of the replies, for the same reason.

Coordinators keep nothing on disk. Reputation travels in the ledger's head, in the same transaction
as the record, so there is no old disk to catch up.

## Numbers

`bench failover --seeds 200 --first-seed 1000`, one machine at a time: 4,000 faults, 2,356
failovers, 1,007 solves resumed, no window refused, worst 0.78 s. The worst case is a machine that
takes the ledger's leader with it, where etcd's election (up to 0.66 s in the model) sets the time.

## What could not be had

A first version that misses its deadline should be a refusal. But an append that is already in a
ledger member's log when the quorum goes can commit when it returns, and nothing can recall it.
Writing a second, confirming entry only moves the problem to that entry. So the leader reads the
head before each append (the read overlaps the solve, and costs no time), and never repeats an
append whose outcome is unknown. What remains needs the quorum to go within the solve itself. With
overlapping faults aimed at that moment (`--storm --seeds 400 --first-seed 1000`), 15 of 8,988
estimates landed after 4 s. Clients have then been told `overdue` first, and the record names its
window.

What the gateway does with such an estimate is in [late-estimates.md](late-estimates.md).

## A stalled ledger is nobody's fault

"One rule covers every cause" covered one too many. While the ledger stalled, the leader made no progress,
so each standby's 0.35 s ran out, and its claim raced the leader's append when the ledger came back. It was
safe, but a deployment saw three stalls depose a healthy leader.

| In the simulation, of 200 stalls of 0.2 to 9 s aimed at a solve | Deposed |
|---|---|
| As it was | 73 |
| A claim fails if a record has landed since the standby read the head | 71 |
| The leader says that it waits only for the ledger, and a standby then waits until the ledger has answered it for 0.25 s | 0 |
| Both (chosen) | 0 |

We expected the conditional claim to do most of it. It does little here, because after a long stall the
leader has given its append up, and starts from a read just as the standby does. It stays for a slow disk, where
reads work and the append is only queued, which the simulation does not model.

Calling a read "slow" was dropped on paper: across sites every read is slow, and a leader that alone is cut from
the ledger would never be deposed. The standby instead starts asking 0.1 s into the wait, so that case costs one
round trip more. A leader that hears no peer does not claim to be waiting, as it is probably the one that is cut
off. The worst single-machine delay on seeds 1000 to 1199 was 0.79 s before and 0.78 s after.

On separate machines, deafening one machine of areas also deposed the leader. It sends to areas more often than a
standby does, so TCP gave those links up sooner, and it seemed to hear fewer areas than its peers. Coordinators now
compare the areas that they heard in the last 3 s, linked or not.

## Reasons for the finer rules

`protocol/coordinator.py` lists every rule.

- A takeover more than 2.7 s after a window's end saves no estimate, and costs starved machines the next one. So it backs off once the lead has changed twice in a minute.
- An area forgets the epoch on each new link, because a recovered ledger may have a lower one.
- A refit is judged with the swings' history as that was at its own window. Only the leader that recorded the window has that history, so no other orders one.

## The two leaders keep apart

On separate machines, a frozen leader and ledger member cost up to 1.9 s. A takeover needs 0.35 to 0.4 s of silence, and then a claim in the ledger. If the frozen member led etcd, that claim waits for an election of 0.8 to 1.6 s.
So the keeper of etcd's leader now hands over, between two windows, if the leading coordinator is on its machine. It chooses a sound member of its own site whose disk is known to be fast. It never chooses the member that led before, which may have had to give way.

Each row has about ten failures at a random moment of a window's first 0.1 s, by `bench leader --areas 1000 --seed 9401 --live --cycles 4 --fail-every 14 --tail 0.03` on four cores. A machine freezes for 2 s, and is then killed.
For the last row, the benchmark was altered to aim at etcd's leader.

| The machine that fails | Windows over 1 s | The worst, s |
|---|---|---|
| The leading coordinator's, before (4fb01159) | 7 | 1.46 |
| The same, now. Two runs, of which the first shared its cores with tests. | 0 and 0 | 0.78 and 0.60 |
| That of etcd's leader, now | 7 | 1.54 |

A whole cluster of 400 areas was then timed in turn with 0.8.0 on 32 idle cores, by `bench delay --duration 76 --fail-every 14 --seed 9433`, on 663e7f3a.
The worst delays were 0.67, 0.73 and 0.71 s, against 1.21, 1.19 and 1.38. It answered 137 of 137 answerable modes, against 133 of 136, and none misled.

**This meets the goal of 1 s for the leader's machine, and not for every machine.** The election is only moved to another machine's failure, where no takeover follows it.
A centre that holds both leaders still costs an election and then a takeover, which can exceed the goal of 1.5 s. It [took up to 2.0 s](where-the-time-goes.md#the-loss-of-a-centre).
Only a shorter timer would help, and [the timer must outlast a slow sync and a long round trip](ledger-elections.md#why-800-ms).

The move may have a price. On 24 machines, an append took 12 to 29 ms in nearly all windows, where the median had been 11. Every append now leaves the leader's machine before etcd's leader has it, but other things changed between those runs too, and we did not trace it.

A follower also loaded the models in its first solve. It now loads them as it starts.

## Rounds that stall, and waits that followers could not see

[SM4](bugs/sm4-half-the-areas-lost-in-a-solve.md) and [LY8](bugs/ly8-liar-deposes-the-leader.md) had one cause in common: the leader was in a bounded wait, and the followers took that for a failure. Its beats now tell of each such wait.

Neither change makes the lead flap. On the simulated network of `bench failover`, with the seeds 9600 to 9604, each row had 500 windows, and all were answered.

| | Takeovers: before, after | Solves cut short: before, after |
|---|---|---|
| Round trips of 100 ms, and 1% of all messages lost for good | 0, 0 | 2, 1 |
| Every process pauses often, for up to 0.2 s | 0, 0 | 0, 0 |

A link that loses 5 to 15% of its packets, as one does while it drains after a long cut, [still makes the lead change](long-links.md).

## A resumed solve and the halves of a pair

The simulation found a record that named an area's standby, but held the report of its first half. The new leader had resumed the last leader's solve, and each coordinator chooses between the halves by itself.
Sending that choice with the checkpoint would have needed a new field, and targets for halves that the new leader may not hear. Instead it resumes only if each pair's report in the checkpoint is the one that stood with it. Otherwise it solves afresh, which costs one more round.
