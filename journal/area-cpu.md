# What an area and a store spend outside the fit

*Figures of 0.2.0. [python-fit.md](python-fit.md) and [detection.md](detection.md) have since changed what an area does; [the manual](../docs/performance.md) has its cost.*

## The problem

The service took 3.6 cores at 400 areas, against a target of 3. An area spent 14 ms on a window, 5.3
of them in the fit, and we aimed to halve the rest. That was missed.

In a warm process, reading and decoding a second of frames took 0.2 ms. In a live area it took 0.9.
An area wakes about a dozen times a window, each time after hundreds of other processes have used
the core, so its cost follows how much different code it runs and not how much data. A numpy call
then costs about 5 µs whatever its size, and decoding made 55 of them, three times a window.

## Areas

Frames are now checked and given their slots with `struct` and plain loops, and decoded once a
window. Two clusters of 40 areas ran at once on the same four cores, so that they shared the noise,
with a CPU timer around each step:

| ms a window | Before | After |
|---|---|---|
| At the close: read, decode, cut out the samples | 1.15 | 1.12 |
| Between windows: read and decode | 2.02 | 0.87 |
| Health report | 0.15 | 0.27 |
| Packing, shipping and acknowledging | 1.97 | 1.89 |
| Everything but the fit | 9.5 | 8.2 |

With only this change between them, and no timers, two such clusters read 15.0 and 14.2 ms. At 400
areas on an idle machine the areas' cores did not measurably fall (2.62 to 2.74 before, 2.49 to 2.70
after). The later runs had [page faults](area-memory.md#the-choice) that cost 0.5 ms, and are now gone. On 300 random streams with loss,
damage, repeats, clock steps and leap seconds, old and new gave the same samples bit for bit.

**The close did not get faster.** A benchmark that swept the cache between steps promised 1.35 to
0.87 ms. Whichever step calls numpy first pays to bring it in, so much of a saving only moves on to
the next step, as it did to the health report. To bound what decoding in C could gain, we handed
the fit samples that had been cut out beforehand. That took 0.73 ms from the step, and 0.45 from the
close. C would get part of that, perhaps 4 ms of delay at 400 areas, and was not written.

| Also considered | Outcome |
|---|---|
| Debian's profile-optimised Python, in place of a plain build | 14.2 to 13.4 ms. It is the user's choice |
| Shipping once a window | Would save about half a core, by the figures above. Samples would wait over 2 s to be acknowledged, against a target of 1.5 |
| Asking only two stores for an answer | Estimated at 0.1 core. A store's death would then delay samples, and now does not |

## Stores

Each store hears of every area's range up to four times a second, and looked each one up in SQLite.
It now remembers each area's latest row. Repair's lookups share one read lock, and a nearly empty
disk is reread at 0.5 MB/s, not 2. With these and the links' own TLS, the stores went from 0.53 cores
to 0.38 to 0.42 at 400 areas.

What remains is mostly waking for 500 messages a second each. Stores and 400 shipping areas on four
cores, one run each:

| | Stores' cores | Wait for acknowledgement, p99 |
|---|---|---|
| Areas ship from 0.35 to 0.8 s | 0.41 | 1.08 s |
| **From 0.5 to 0.8 s** | 0.38 | 1.09 s |
| and a store sleeps 10 ms between reads while it gathers | 0.32 | 1.19 s |
| or 30 ms | 0.34 | 1.31 s |

The sleep was left out. It would also hold up replays and repair, which miss their own targets at
1,000 areas.
