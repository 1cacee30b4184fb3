# One process for many areas

An area of 0.2.0 spent most of its time [waking up cold](area-cpu.md), so we expected areas that share a process to be much
cheaper. `./run bench delay --processes N` builds that. Each area keeps its certificate, links and disk.

400 areas on an idle 32-vCPU machine, seed 1000, both with the [first draft design](early-fit.md):

| | A process each, three runs | 32 processes, one run |
|---|---|---|
| The areas' cores | 5.2 to 5.5 | 5.3 |
| p99 delay | 0.27 to 0.29 s | 0.29 s |
| MiB an area | 16.4 | 4.6 |
| One crash, or one endless fit, silences | 1 area | 12 or 13 |

**The guess was wrong: it saves memory, and no time.** A fit now runs for milliseconds, so it warms its own caches.

Batching would not change that. The steps that have one shape in every area (bends, the filter to steps, the detector's bank) took
0.18 ms an area one by one, and 0.17 with 13 areas stacked. The fit has no one shape: those 13 areas took 14 to 35 steps each, on matrices
of 43 different sizes. We did not build a padded, batched fit, so `analyze` has none.

A process for each area stays. A shared one holds a dozen areas' keys, and one bad stream could cost a third of the hostile budget.
