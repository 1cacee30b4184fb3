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
