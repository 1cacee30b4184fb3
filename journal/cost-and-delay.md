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
