# What is left of an area's cost, and of the delay

*Figures of 0.4.0. [Drafts](drafts.md) and [kernels](kernels.md) came after them.*

The goal was 0.6 times the cores of 0.3.0, and half its p99. We reached 0.74 under `hostile`, 0.66 when quiet, and 0.88 of the p99.
[Taking turns](turns.md) and cheaper detection gave most of that.

## Waking less

An area now ships once a window, and the stores went from 0.40 cores to 0.23. With no votes it ships straight after its report, while it is awake.
With votes it waits half a second, so as not to hold up the rounds. Sensors are assessed every 10 s. The price is a second more before a sample is acknowledged.

That early shipment showed a trap. A window closes just before its end, when its last frame has come. The ambient fit ran only in the first second after
an end, so the quickest areas would never have made one.

## Where the rest goes

CPU timers in 50 live areas, in ms a window:

| | Fit | Detection, conditioning | Decode, cut out | Rounds | Energy flow | Receive | Pack, ship | TLS, sockets, loop | Health, ambient | All |
|---|---|---|---|---|---|---|---|---|---|---|
| `hostile` | 4.5 | 4.2 | 1.2 | 1.2 | 0.6 | 0.9 | 0.5 | 2.0 | 0.7 | 15.9 |
| Quiet | 0.4 | 1.5 | 1.0 | 0.1 | 0 | 0.8 | 0.5 | 1.4 | 0.6 | 6.3 |

In a finer profile of a quiet area, no step was over 0.55 ms.

## Weighed, and not built

| Design | The most that it could gain | Why not |
|---|---|---|
| A C kernel to split and check frames | 0.18 ms, which is all that step takes | 3% of a quiet area |
| Keeping an area's quadratic while its votes are repeated | About 0.4 ms | It depends on the plan, so `audit` would no longer be exact. |
| The first reply travels with the report | One round of 14 ms, and about 0.3 ms of CPU | The slowest windows are the first after a disturbance, which have no earlier plan. And the rounds now overlap the stragglers: the last report comes after round 0 has opened, and in slow windows after round 1. A sooner verdict would leave more of them out. Across sites it would save a round trip, and deserves a trial. |
| A relay on each machine | Half the leader's CPU at 400 areas, by an earlier prototype | All coordinators together take 0.18 core. |

The leader does begin 15 ms sooner, since late reports join the solve anyway.

## Why the p99 hardly moved

In the first windows after a disturbance no area has a fit to confirm. 400 areas then need about 20 ms each on 32 vCPUs, and nine tenths of the reports take
0.3 s, which is already more than the goal. Only a cheaper first fit, more cores or [fitting early](early-fit.md) can change that.

## `analyze`

Turns gave each worker an uneven share of each window's fits, so workers now run up to three windows ahead. They also keep freed memory, and do not collect
inherited objects. Together these took it from 3.6 to 4.1 times real time, in runs on different machines. The goal is 5. What remains is the estimator itself, at 10 ms an area and window.

## What the redesigns of 0.7.0 cost, before any speed work

`bench delay --duration 72 --seed 8101` ran at 400 areas on 12 cores, in turn with 0.6.0, twice each. Other work ran on the machine's other cores, so only the comparison counts.

| | Cores | Median delay, s | p99, s | Answered |
|---|---|---|---|---|
| 0.6.0 | 6.17, 5.68 | 0.50, 0.38 | 0.93, 0.65 | 83 of 83 in both |
| With fast and voltage swings, the ambient tracker and the new log of frames | 7.32, 7.49 | 0.76, 0.71 | 1.12, 1.08 | 83 of 83 in both |

In the first pair, all but 0.06 of the extra cores were the areas'. The share of each change was not measured.

## Figures of releases before 0.6.0

These were measured on 0.5.0, unless they name another release, on 32-vCPU AMD EPYC virtual machines with the `hostile` scenario.
[What the fixes cost](cost-of-the-fixes.md#the-final-table) sets 0.5.0 beside 0.6.0.

### One machine

With `bench delay --scenario quiet --duration 30 --seed 7304`, 400 areas took 2.0, 2.2 and 2.0 cores, where the goal is 1.2.
In one run of three of 500 s its p99 was 1.26 s, probably because the machine waited 730 s for its host's processors.
Nine tenths of the reports are in after 0.09 s. The solve takes 0.07 s more, and the ledger and the clients 0.02 s. A longer run costs a little more, as the ambient series fills.

The first release, 0.1 (commit 5c098c7), had a simpler fit and no detector. It ran beside 0.5.0 on 24 vCPUs of a quicker machine, whose other 8 did other work.

| Three runs each | 0.5.0 | 0.1 |
|---|---|---|
| Cores, without the simulator | 2.8, 3.0, 3.0 | 2.7, 2.7, 2.8 |
| Delay, p50 | 0.13, 0.15, 0.14 s | 0.19, 0.19, 0.19 s |
| Delay, p99 | 0.16, 0.18, 0.18 s | 0.22, 0.23, 0.25 s |
| Misleading modes | 0 of 1,937 | 12 of 2,055 |

### Too few cores

`./run bench overload` holds every node of a 400-area cluster, but not the simulator, to some cores for 36 windows. Six of those come too
soon after a disturbance to be answered. `--program` measures another release. A word is a record or `overdue`.

The result depends much on the machine, so the table has two. On the second, the virtual processors waited 120 to 830 s a run for their host's.

| Cores | Windows answered, on a quick machine | 0.4.0 there | Windows answered, on a contended machine | 0.3.0 there: answered; no word in 4 s |
|---|---|---|---|---|
| 4 | 30, 30, 30 | 31, 30, 30 | 19, 21, 23 | 0; 23, 15, 10 |
| 3 | 30, 30, 30 | 30, 30, 30 | 2, 4, 2 | 0; 29, 29, 23 |
| 2 | 26, 28, 25 | 11, 20, 20 | 0, 0, 0 | 0; 33, 34, 36 |

On both, 0.5.0 recorded every window within 3.3 s, and no mode was misleading. On 2 contended cores, up to 4 records lacked their notices.

### Start-up

In a new folder with 40 areas, the first estimate comes after 15 to 17 s, and stopping takes about 1 s. `./run bench startup --areas 40` measured this on a busy
32-core AMD EPYC virtual machine. If no core is idle, 1,000 areas take a minute or more.

### On separate machines

These runs used default timing, on AMD EPYC virtual machines in three sites that were 12, 28 and 40 ms apart. Each site had one machine with a
coordinator and a ledger member. A tenth of the areas attacked. Traffic went through tunnels that used the same cores, and there were ten clients at most.
[drills.md](../docs/drills.md) lists the faults, and what was checked. To repeat such a run, use [`drill record` and `drill check`](../docs/drills.md).

| Areas | Machines | Cores for areas, sensors and gateways | Answered windows with no fault | Delay, p50 and p99 | Goal for p99 |
|---|---|---|---|---|---|
| 400 | 13 | 48 | 52 | 0.23 and 0.28 s | |
| 1,000 | 19 | 96 | 54 | 0.29 and 0.38 s | 0.5 s |
| 4,000 | 52 | 336 | 90 | 0.59 and **0.77 s** | 0.6 s |

The delay is to the slowest of three gateways. At 4,000 areas there were no faults, and all 184 answerable modes were right. The leader's own processor sets the delay there.

| Worst delay of an estimate, with a goal of 1 s for one machine's fault | 400 areas | 1,000 areas |
|---|---|---|
| The leader is paused or cut off during a solve | 0.84 s | 0.91 s |
| The leader hears nothing, but is still heard | 0.76 s | **1.01 s** |
| The leader is paused just before it writes | 0.76 s | **1.19 s** |
| A whole site is cut off | 2.3 s | 2.3 s |
| Every ledger disk is held to 20 IOPS (400 areas) or 40 (1,000) | 2.7 s | 1.5 s |

When two ledger members stalled, clients were told in time that windows were overdue, and the estimates came afterwards as `late`.

### The API

`./run bench api --windows 30` runs one gateway over a day of records of 400 areas (43,200 records), while the ledger is
still [sealing](../docs/recovery.md#how-records-are-kept) them. Everything ran on one fully loaded 32-core machine, over plain HTTP.

| Request | Median, ms | Worst, ms |
|---|---|---|
| The latest window | 5 | 95 |
| Any window | 23 | 125 |
| 100 windows | 43 | 157 |
| An hour as CSV | 850 | 1,340 |
| An hour's trend | 10 | 14 |
| An hour's events | 5 | 87 |
| The overview, alarms, baselines, cluster or metrics | 5 or less | 12 |
| Writing one record to 1,000 clients | 30 | 44 |

A window that has been sealed takes longer to read than one that is still in etcd, so the times of old windows depend on how many are sealed.

A client that resumes from the first record gets 2,800 records a second. A gateway with an empty disk has a current
console 3.1 s after it starts to listen. It calculates a day's events in 37 s and its baselines in 43 s, and uses 140 MiB. Until then, old windows take twice as long to read.

### A recording

`taskset -c 0-7 ./run bench analyze --seconds 120` times the whole command on two minutes of 400 areas with 12,000 sensors,
of which 40 areas forge their data. On 8 cores of an idle AMD EPYC virtual machine, three runs of release 0.5.0 took 28 to 35 s and about 555 MiB.
That is 3.4 to 4.3 times as fast as real time, and the goal is 5. Each found all 133 [answerable](../docs/glossary.md) modes, and no
misleading one.
In 0.4.0, a pooled fit took about 0.15 s, or a minute for a span of an hour.

`bench delay --solver` and `--processes` still run two designs that lost: [other solvers](stragglers.md), and [areas that share a process](shared-process.md).
