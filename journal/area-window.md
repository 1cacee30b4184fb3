# An area's window

## The problem

400 areas took 5.4 cores, of which the areas had 4.7, with a p99 delay of 0.27 s. The goals were 3.0 cores and 0.12 s. The fleet's goals were 6,000 PMUs to a core, and 0.2 s after the last frame.
**All four are still missed.** This page covers what an area does besides the fit, the detection and the ambient series.

| Three runs each, in turn | 0.8.0 | 459f044d | Goal |
|---|---|---|---|
| 400 areas: cores | 4.82, 4.66, 4.57 | 3.95, 4.02, 3.84 | 3.0 |
| Of those, the areas | 3.85, 3.74, 3.68 | 3.26, 3.35, 3.20 | |
| Delay, p99 in s | 0.219, 0.205, 0.200 | 0.187, 0.188, 0.185 | 0.12 |
| Answerable modes right; misleading | 61 of 66; 0 | 63 of 63; 0 | |
| The fleet: PMUs to a core of the areas | 3,351, 3,482, 3,507 | 4,186, 4,213, 4,247 | 6,000 |
| Delay after the last frame, p99 in s | 0.51, 0.43, 0.79 | 0.30, 0.33, 0.24 | 0.2 |

The first four rows are `bench delay --duration 54 --seed 9431` on an idle machine of 32 cores. The profiles below used that seed too.
The others are `bench fleet --clients 100 --duration 54` with the new seeds 9511 to 9513, and with the cheaper zstd below. They had only six cores of a busy machine, so their delays are too long.
All rows include the work on the fit, the detection and the leader. Just before all that, the areas had cost an eighth more than 0.8.0's.

## Where the time goes

A timer sampled the Python stacks of 66 live areas under `hostile` for 72 s, on six cores. Each column is one run, and the machine was busier in the second. All rooflines are rough estimates from the bytes and the arithmetic, and none was measured. These are for 30 sensors.

| ms a window | Before | After | Roofline |
|---|---|---|---|
| Reading frames, and timing their arrival | 1.9 | 0.9 | 0.05 |
| Decoding and cutting out, for the draft and the close | 1.4 | 0.5 | 0.05 |
| Mending, and choosing sensors | 0.9 | 0.7 | 0.1 |
| The monitor's own steps, and energy flows | 0.9 | 0.8 | 0.05 |
| Confirming the draft | 0.3 | 0.2 | 0.01 |
| Building and sending reports | 0.6 | 0.7 | 0.1 |
| Packing, shipping and acknowledging | 1.7 | 1.6 | 0.25 |
| Health | 0.4 | 0.3 | 0.02 |
| Links, the loop and the rest | 2.4 | 2.5 | 0.15 |
| The fit and the rounds | 5.0 | 4.3 | 0.7 |
| Detection and its levels | 5.5 | 4.4 | 0.4 |
| The ambient series, which is too young here for a fit | 0.8 | 0.7 | 0.1 |
| All | 21.7 | 17.7 | 2 |
| Of that, from the last frame to the report | 8.4 | 7.7 | |

The fleet's area of 1,000 PMUs was replayed in one process. Its first column had a faster sampler, which may add up to a third.

| µs for each PMU and window | Before | After | Roofline |
|---|---|---|---|
| Reading and decoding | 48 | 31 | 15 |
| Cutting out and conditioning | 308 | 72 | 25 |
| Mending | 13 | 10 | 3 |
| Health, and the ambient trace | 65 | 23 | 5 |
| Packing, zstd, the unshipped file and TLS, in live areas | about 95 | about 85 | 25 |

`bench cost` replays 24 areas without their links. A ringing window fell from 16.2 to 12.3 ms there, and a quiet one from 6.0 to 4.4, with the estimators' gains.

## Why each window is still worked out whole

The plan was one pass over each new 2 s, since nine tenths of a window were seen before. **The profile showed that little of the cost lies in those samples.**

- In a small area, all the passes over the samples before detection take 0.35 of 17.7 ms. Keeping their results would add calls, and the calls are the cost.
- In the fleet they take 6.9 of 57.5 ms, so keeping them could gain a ninth at most. But a spike, a held value and a coarse sensor are each judged by the whole span. Judging them by blocks would change answers, and keeping old verdicts would let `audit` disagree.
- A large area's cost was elsewhere. A fifth of it went on comparing neighbours as if they might be copies, and another fifth on a draft.

So a window stays a function of its own frames. One pass now counts what is odd in each row, and the rules look only at the rows whose counts allow them to change something.

## Each change by itself

The gains are the sampled times of the code that changed, in single runs.

| Change | Small area, ms | Large area, µs a PMU |
|---|---|---|
| The kernel's own stamps time an unsteady link, in place of five peeks | 0.8, and four wake-ups | |
| The drift's slopes come from plain arrays | 0.1 | |
| An area of over 200 sensors makes no draft | | 100, and its close takes 3 ms more |
| Only stations that agree in most whole seconds are compared as copies | | 70 |
| One pass screens the frequencies, and medians come from one sort | 0.3 | 30 |
| Kernels give frames their slots and cut spans out, and sound frames skip the search for faults | 0.6 | 5 |
| Runs are counted 64 flags at a time | 0.03 | 4 |
| A spike of power is judged by counting, and not by ranking | | 5 |
| Second voltages are compared in one pass | | 7 |
| The checksum takes 24 bytes at a time | | 3 |
| zstd only seeks repeats, for batches that are 0 to 1.5% larger | 0.01, warm | 4, warm |
| Fewer collections of garbage | 0.04 | |
| Kernels for the flows' steps, the seconds' means and the proven rates; a poller without a task; trimming the heap every ten minutes | Within the noise | Not measured apart |

**A large area conditions each stream while it waits for the later ones.** What it has prepared is dropped if a frame of that span comes after all, so no sample changes.
With 1,500 PMUs in 12 areas, one run each, the median delay after the last frame fell from 130 to 91 ms, and the p99 from 236 to 161. It costs 4% more CPU. An area with one stream, or with copies, gains nothing.

**An area ships at once only after a calm window.** Otherwise its 2.5 ms would come before the closes of its neighbours. This was not measured by itself.

**The answers.** Two replayed areas, of 21 and 54 sensors, gave the same answers to the bit in 38 windows each. On 300 seeds of flawed signals and disordered frames, the old and the new code gave the same samples, rates and flows, to rounding.
Only areas of over 200 sensors vote differently, since they now fit the whole window.
That limit was 64 in the runs above, which was too low: 2 of 29 areas of `hostile` then fitted at every close, and added 0.2 ms to the mean one.

### Arrivals without waking

[An earlier page](wakes.md) said that reading a socket in pieces should give no more stamps, as the kernel merges packets. Nobody had tried it. Linux merges 17 at most, and keeps the last one's stamp, so a stream of 30 frames a second has one every 0.57 s.
Each read ends on the first byte of a frame. Reads of whole frames would give a frame the stamp of the next, whenever a group of packets ends inside a large one.
A link whose reads leave a gap of over 0.7 s is still peeked at. Only loopback was tried, and a network card may merge more.

| Runs of 40 with a false `split` notice, at a jitter of | 1 ms | 2 ms | 3 ms |
|---|---|---|---|
| Peeks every 0.4 s | 0 | 2 | 12 |
| Every 17th frame of 30 a second | 0 | 0 | 14 |
| Every 17th of 60 a second | 0 | 0 | 3 |

The arrivals were simulated, on new seeds. No false notice was confirmed, and each of 40 true islands kept its notice.

## Tables

Only a table's odd columns are searched for fillers, that search makes fewer calls, and a window's power is read once. `analyze` ran on 240 s of 92 PMUs with phasors, and its records stayed the same to the byte.

| CPU s | COMTRADE | CSV with three decimals |
|---|---|---|
| Only odd columns are searched | from 34 to 27 | from 57 to 28 |
| All three, on later code | from 29 to 18 | from 52 to 20 |

## The starved area's crash

In [the run of 4,000 areas](where-the-time-goes.md), one area crashed in its detector. Random bursts of frames crash that commit in 3 of 39,000 windows, when it learns a floor from under a second of samples.
The run's own traceback was not at hand, so we infer that this was the cause. 9a8367f1 had already closed it, and 50,000 such windows of today's code all passed. `tests/estimator/area/test_gaps.py` now has the case.

## What failed

| Trial | Result |
|---|---|
| Reading all of the process's own 21 MB before each wake, to warm the caches and the page tables | 12.2 ms a window for 12.4, without the 2.3 ms that each such read takes. So the data is not what has gone cold. |
| Turns of 30 ms from the scheduler, in every other window of 72 live areas | Half of the reports came 8 ms sooner, but 90% only 2 ms. The leader waits for those. |
| AVX-512 clones of the kernels | About 10 of a large area's 230 ms. They would be a third way to round, which `audit` must bear. |
| A loop of its own for columns without repeats, in the packer | 7% of packing |
| Choosing each column's line by its first 48 rows | 17% of packing, for 4% more bytes |

## What stands in the way

**A ringing window makes only about 5,000 calls, and takes 16 ms.** That is 3 µs a call. Most code runs once in 2 s, and we infer that it runs cold, since warming the data gains nothing. No line outside the three estimators takes 0.4 ms.
The passes over the samples are near their limits. So only less code in a window can help much, by fewer rules or by whole stages in C. `tests/nodes/test_window_arrays.py` caps the calls and the arrays.

**The delay is the close, twelve times over.** Detection has half of its 7.7 ms. Detecting with the draft would tell some swings 2 s later, so it was not built.
Sending the votes before the swings, so that the leader's rounds overlap the detection, [gained nothing](shorter-path.md).

**The fleet** needs 333 µs for each PMU, and takes 475. In a live profile of 12 such areas, detection had 24% of the time, shipping 20%, and cutting out and conditioning 17%. A small area's fixed 16 ms alone come to 130 µs for each of the fleet's PMUs.
