# A real fleet, and what the speed work came to

The aim was half of the cores of 0.6.0 at 400 areas, and 0.6 of its p99 delay. **We reached 0.64 and 0.78.** The gain on real frames is far larger.
All runs but those of `analyze` on frames are from idle 32-vCPU virtual machines. Their hosts differ, so compare within a row.

## Step by step

`bench delay` at 400 areas, with 0.6.0 in brackets.

| Commit | What it has gained | Runs | Cores | p99, s |
|---|---|---|---|---|
| ef325a96 | Kernels for [frames](front-end.md), [the fit](cheaper-fit.md) and [detection](detection-cost.md), and [tables](tables-and-turns.md) | 1 | 6.05 (6.79) | 0.241 (0.254) |
| 8e7e7f7f | [Fewer wake-ups](wakes.md), turns in the rounds, and [cheaper gaps](live-area-cost.md) | 1 | 4.04 (6.54) | 0.183 (0.259) |
| 5fcbf124 | Smaller cuts in the areas, stores and keepers | 3 | 3.81 to 4.06 (6.41 to 6.60) | 0.183 to 0.199 (0.262 to 0.282) |
| 153d5769 | Two fixes that cost time | 3 | 4.21 to 4.42 (6.66 to 7.10) | 0.195 to 0.223 (0.270 to 0.304) |

**We first trusted a replay.** At ef325a96, `bench cost` gave an area about 14 ms a window, and a live one took 26.6. The replay has no threads, syncs, links or timers, and no 400 processes that run at once.

**The last row gives back a tenth.** With fewer wake-ups, [a drifting clock passed for an island](wakes.md) more often, so a jittery link is timed every 0.4 s again.
Quicker rounds [left a healthy area out](bugs/ck20-quick-rounds-leave-an-area-out.md), so the last round now waits for it. The two were not timed apart.

**The ledger's keepers had grown from 0.08 to 0.12 cores.** Their look for lost packets had the kernel walk its whole table of connections, for 17 ms. They now ask for the connections that they know, and take 0.06.
A sampling profile of one keeper had looked flat, and we nearly left it at that.

## Other rows

| | Commit | Measured | 0.6.0 |
|---|---|---|---|
| Cores, `quiet`, three runs | 5fcbf124 | 2.24 to 2.26 | 2.79 to 2.96 |
| The same, one run on another seed | 153d5769 | 2.44 | |
| 1,000 areas, seed 8101 | 8e7e7f7f | 10.3 cores, p99 0.38 s | 16.8 cores, 1.26 s, on another host |
| The same, seed 8312 | 153d5769 | 10.6 cores, p99 0.44 s | |
| Worst delay with `--stragglers` | ef325a96 | 0.34 s | 0.46 s |
| Worst delay with `--fail-every 14`, five faults | 9c4f806d | 1.30 s | 0.55 s |
| `bench overload` on 3 cores: windows answered of 30, and refused as overloaded | 9c4f806d | 23 and 1 | 0 and 27 |
| The same on 2 cores | 9c4f806d | 0 and 28 | |
| `bench package` at 400 areas | 9c4f806d | 3.8 GB in 20.7 s. The worst record came after 0.26 s, and after 0.30 s before it. | |

A failover is slower because [etcd holds its own elections](ledger-elections.md). Keeping its lead off the leading coordinator's machine would mend the benchmark and not the worst case, so we did not.

## The fleet

Every earlier figure came from frames a sixth of a real one's size. The scenario `fleet` sends the same simulated grid through real frames, so its records can be scored.

- A concentrator has 100 PMUs, since a CFG-2 frame holds few more. That also keeps each turn of the simulator's loop near 20 ms.
- Each phasor has its own noise, or packing would look too good. The two analog values are zero, which is 8 of 116 bytes.
- An area spans its neighbours' plants, but the grid still has one machine for each area. More would have needed a new definition of a witness.
- The simulator takes half a core, and its jitter counts against the delay.

0.6.0 reads the same sensors through `up --streams`, so it has one coordinator and one store fewer, and no area that lies in the rounds. [The manual](../docs/performance.md#a-real-fleet) has the figures.
The stores wrote 8,247 bytes a second for each PMU, in all its copies.

## `analyze`

Each worker decoded 28 s of a whole stream for every window. A track now runs on from window to window, over that worker's stations alone.

| CPU seconds | 0.6.0 | Before | Now |
|---|---|---|---|
| 92 s of 500 real PMUs in 25 areas, one run on three cores of a busy machine | 142 | 105 | 16, and 537 MiB from 1,847 |
| 120 s of 1,200 frequencies in 40 areas, three runs | 33 to 38 | | 21 to 23 |

The first gain includes the kernels, and the two were not timed apart. In the second row half of the time is the fit, whose profile is flat.

## Open ends

- [The release's own runs](three-versions.md) replace the single ones above.
- After each start, the leader refits every area's first five windows. That is about 0.5 ms a window in so short a run.
- The stores still take 0.26 cores at 400 small areas, as in 0.6.0, although [their own benchmark](stores-speed.md) showed a gain.
