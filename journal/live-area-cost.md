# What a live area costs

## The problem

The [fit](cheaper-fit.md) and [detection](detection-cost.md) had been halved in replays, yet 400 live areas took 6.05 cores against 0.6.0's 6.8, and the p99 had moved only from 0.254 to 0.241 s.
The aim was 0.35 of 0.6.0's cost, and a third of its work at the close. **It was missed: an area takes 0.6 of 0.6.0's in a ringdown, and 0.67 when quiet.**

| `bench delay --duration 72`, one run each | 0.6.0 | Now |
|---|---|---|
| Cores of 30 areas, side by side on three shared cores, seed 8311: `hostile`; `quiet` | 0.40; 0.15 | 0.24; 0.10 |
| 400 areas on an idle machine of 32 vCPUs: all cores; p99 | 6.54; 0.259 s | 4.04; 0.183 s |
| 1,000 areas there | 16.8; 1.26 s | 10.3; 0.383 s |

The last two rows have only the first three changes below. All rows include other work on the leader and the intake.

## Where the time goes

We sampled the Python stacks of 40 live areas, and timed each window. Two things showed that no replay had.

- **The p99 is set by the cluster's first ringdown,** whose windows begin with a gap. Mending such a window cost five times as much, and so would any window after an outage.
- After every start, the leader has all areas fit their first five windows again, as they were silent in those. That cost each area 35 ms, and now 20.

The rest is flat. In ms a window, out of 17.5 with the sampler on: the fit 4.4, detection and its levels 3.4, reading and cutting out 1.7, shipping 1.6, mending and confirming 1.0,
the rounds 1.1, ambient 0.7, the report 0.6, health 0.3, and those refits 0.7. By `perf`, the interpreter has 47%, numpy 23%, our kernels and BLAS 12%, and Linux 5%. A settled area has 5 to 60 page faults a window.

## What was kept

Two replays of `bench cost` took turns on one core, window by window. Like sides then agree to about 1%. Merely running them at once gave differences of 15%.

| Change | Gain by itself, ms a window |
|---|---|
| A gap no longer counts as a held value, which had sent every sensor through the slow search. One function marks long gaps, and tapers come from a table | 3.9 in windows with a gap, and 1.7 of it at the close |
| No third read of the streams before shipping. A sample may wait 0.7 s longer to be acknowledged | 0.45 live, by its stacks |
| Fits are copied and reports encoded from plain values. An area that sees a swing does not test whether it could say `quiet` | 0.3, nearly all at the close |
| A draft with a restart can stand, if 5 s have followed the restart | 31 of 95 fits at the close had this cause |
| numpy's buffer is 256 items, so that it stops copying a window's rows | 0.15, with the same answers to the bit |
| Replies call LAPACK directly | 0.07 |

Only the drafts change answers. Otherwise none of 1,644 replayed windows differed, and `bench detection --seed 42000` (1 trial, 3 band trials, 1 hour, 100 mixes) and `bench pace` print the same tables.
In `bench accuracy quick` and its seed 9100, the new drafts answer 1,465 of 1,645 for 1,466, with the same 6 misleading modes. They publish 1% fewer modes in both runs.

## What lost

| Design | All | At the close | Why not |
|---|---|---|---|
| Detect with the draft, and only confirm at the close | +5% | -46% | In a ringdown every notice is 0.4 s older, for a record that is an estimated 0.03 s sooner. The trial cut its window out twice, which a real one need not. |
| No drafts | -13% | +63% | The delay. |
| All areas in one process | -5% | -11% | [One fault silences them all](shared-process.md). |
| Huge pages for the heap and the libraries | -5% | -6% | About 40 MiB of them in each area. |
| Debian's Python | -4% | -5% | It is the operator's choice, and 0.6.0 would gain too. |
| Deleting numpy's `__getattr__`, so that Python can cache `np.name` | -1% | -2% | It breaks numpy's lazy modules. |
| A larger cache in glibc's allocator | 0 | 0 | |
| Reusing mending's bends, and sorting fewer peaks | 0 | 0 | |

A quiet area ships as soon as it has reported. Yielding its core first moved the last of 40 reports only from 90 to 83 ms, within their scatter.

Linux gives the areas turns that are shorter than a close, so nearly all of them finish late. We asked for turns of 20 ms with `sched_setattr`, in every other window of a live run on three cores.
The median report came 12 ms sooner, but the last did not: 89 ms for 91 with 40 areas, and 284 for 278 with 94. It may still help a leader that has a core of its own, which was not measured.

## Wrong guesses

- **We blamed cold caches.** One warm process and huge pages each gain only 5%. The cost is the number of calls: a ringing window still makes 2,400 arrays, and a quiet one 630.
- **Sparing the search for a beat the rows before a stream began crashed areas.** With under a second of rows it found a beat at 0 Hz. Three areas died in their first window before any test did. `tests/estimator/area/test_gaps.py` now tries every late start.

## Open ends

- No line of Python is left that takes 0.1 ms. Half of 0.6.0 needs about 2.5 ms more from each area, by more C than the project allows, by fewer rules, or by giving up drafts.
- A draft decodes voltages and power that only the close needs (about 0.2 ms), and the close chooses its sensors again only to confirm the draft (0.2 ms).
- Shipping and the ambient trace are a third of a quiet area.
- The refits after a start add nothing that we have seen.
