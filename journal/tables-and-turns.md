# The leader's cost: tables for machines, and turns in the rounds

## The problem

The leader of 0.6.0 took about 230 ms of CPU for a window of 1,000 areas. The goal was a third of that, or better a sixth. **It now takes about 0.6 of it, so both are missed.**
At 400 real areas, 77 ms of the delay lay between "all but f have reported" and the verdict. That is now 54 ms.

`./run bench rounds --sites --windows 8 --processes 3` gave these ms of the leader's CPU, in alternating runs on four cores of a busy machine. 0.6.0 ran its own benchmark, with the same repairs to the pretend areas.

| Areas | | Between windows | Reports and survey | Both rounds and the verdict | All, in each run | A follower |
|---|---|---|---|---|---|---|
| 1,000 | 0.6.0 | 50 | 53 | 130 | 232, 233, 236, 206 | 60 to 75 |
| | Now | 39 | 57 | 36 | 131, 133, 128, 132 | 60 |
| 4,000 | 0.6.0 | 82 | 219 | 327 | 583, 674 | 190 |
| | Now | 98 | 188 | 95 | 380, 382 | 188 |

Within one site, the followers of 0.6.0 sent four fifths of the targets. Its leader then took 164 ms and each follower 122, against 123 and 57 now.

## What each change gains

Each row is one run at 1,000 areas, with that change alone undone. Runs differ by about 10 ms.

| | Leader, ms | Until the append, ms |
|---|---|---|
| All changes | 131 | 148 |
| With no tables | 169 | 157 |
| With no turns | 139 | 187 |
| With Python's usual threshold for collecting garbage | 148 | 158 |
| *Not kept:* reports in tables too | 123 | 123 |

Smaller changes were not timed alone. Coordinators read reports in batches, a routine heartbeat causes no poll, and one message has two windows' receipts. The sample times are sorted once a window, where they were scanned ten times a second.

## Tables

The leader sends one table to each machine. One of its areas hands out the rows over Unix sockets, and returns the replies together. A relay as a node of its own would have needed a certificate, a port and a place in every description.
An area offers its mailbox in its report, so one of 0.6.0 is simply asked directly.

The relay is an area, and so may lie. Each row has a number and a keyed hash, and each link a key of its own.

| A lying relay can | What follows |
|---|---|
| forge, swap or replay a row | It is dropped, and nobody is blamed, since either of two areas may have spoilt it. |
| drop rows | Those areas' votes still count, and P4 rests on the votes alone. A missing reply costs no reputation. They are asked directly for a minute. |
| delay rows | If over f areas are affected, each round can take 0.1 to 0.2 s longer. Liars could not do that before. Areas take turns as the relay, so a tenth of the relays lie. |
| drop a receipt | The area offers its swing again, and that answer goes directly. |

Reports never pass through a relay, so P6, P7 and the time do not depend on one. A prototype with reports in tables saved 15 ms of that stage, and 8 in all. That is too little for giving liars a way to silence honest votes.

**Our wrong guess was that tables would shorten the rounds.** On 32 idle vCPUs, the first round at 400 areas took 42 ms with them and 43 without. The time was the areas' own.
A cold area takes 0.8 ms for its first reply, of which 0.6 is its quadratic, and 0.16 for its second.

## Turns

So fewer areas are asked. Beyond 100 areas, each window has a turn of 3f + 1, which leaves more than f honest replies if f lie and f are late. The turns rotate by a count in the solve's memory, so a new leader resumes the same one.
Suspects are asked in every window, or a poisoner's suspicion would fade between its turns. They get no say out of turn, or liars would keep themselves slightly suspect.

| 12 `hostile` grids of 400 areas, seeds 7700 on, 16 windows each | All areas | Turns |
|---|---|---|
| Answerable modes right | 380 of 382 | 380 of 382 |
| Error, rms points | 0.237 | 0.246 |
| Exclusions of liars, and of honest areas | 3,724 and 11 | 3,523 and 10 |

A damping changed by 0.01 point in the median, and by 0.21 at most. With all 40 liars in one turn, `bench attacks` on four grids lost no mode and excluded no honest area. Its search moved a mode by 0.53 point at most.
The independent check found 0.54, which was two to three times the shift with no turns. It also found that more than f proven liars are now refused up to two windows later (CK14).

On the idle machine, both rounds at 400 areas fell from 60 to 36 ms, and at 1,000 from 183 to 71. The areas also became cheaper between those runs. The ambient series still asks every area.

## What stops it

The profile is flat, and over half of it is the interpreter. The kernel is a ninth, and TLS a fourteenth. Each area's objects are cold, so a report costs 28 µs from its bytes to the roster.
At 1,000 areas the survey takes 18 ms, the notices 8, and the consensus with the verdict 10. Those alone are the goal's sixth. A third would need the roster and the replies as arrays, with no Python step for each area.

An early figure of 145 ms between windows at 4,000 areas was partly the benchmark's. Both releases kept ordering refits of the windows in which the areas were still linking.

## Waiting for large and late areas

This is the leader's part of SC3 and SC4. An area of over 200 sensors gets 0.5 ms for each, up to 0.3 s. Its claimed size counts up to its `pmus`, or else up to four times what more than f areas claim.
More than f areas are waited for as long as they have lately taken. A refusal gives `samples_late_s`, since a new reason would have broken clients that know the old ones.

## The slowest windows

With `--stragglers` at 400 areas, the p99 fell from 0.45 to 0.33 s, in one run each before the turns.

**With `--fail-every`, the goal of 1 s is missed.** In ten faults at 80 areas, the five that took only the coordinator cost up to 0.46 s. The five whose machine also led etcd cost 0.90 to 1.43 s.
The new leader's claim came 6 to 16 ms after etcd's election, so the wait is [etcd's](ledger-elections.md#etcd-holds-its-own-elections), and the keepers' elections of 0.6.0 were quicker.
Keeping etcd's lead off the leader's machine would mend the benchmark, but not the worst case, so it was not done.

## Open ends

- 18 ms pass between "all but f" and the first round at 400 areas: 5 of grace, and the survey. With no grace, the plan would rest on fewer votes. That was not measured.
- A round closes when all but f of a turn have replied, which is two thirds of it. A far site may so have little say, though its votes count.
- Up to f small areas whose streams are later than all the others' are still silent in the first version.
- Relays have run only on one machine. A machine with fewer than three areas in a round has none, so the drills and the promise rig at 40 areas may never use one. Refits have not been run beyond 100 areas.
