# Waiting, relays and the number of rounds

*Figures of 0.2.0; "openings" and "ballots" are the areas' reports. Fitting before the last frames come was tried later, [in two stages](early-fit.md).*

## Where the time went

Timestamps in the leader, medians from the window's end, on an idle 32-vCPU machine:

| Areas | Openings in | Each round | Verdict to the last of 1,000 clients |
|---|---|---|---|
| 400 | 0.103 s | 20 ms, 11 of them in writes | 19 ms |
| 1,000 | 0.268 s | 52 ms, 31 of them in writes | 27 ms |

The first column is the areas' own fits, which all want a core at once. The second is one TLS write
and one read for each area. The solver's arithmetic is 3 to 7 ms a round.

## Whom to wait for

400 areas under `bench delay --stragglers`, where 2% of areas are 300 ms slower each way:

| `--solver` | Delay |
|---|---|
| `synchronous`: 50 rounds, every live area | 34.4 s (3 windows) |
| `wait-for-all`: our few rounds, every live area | none of 25 windows was answered; rounds of over 0.6 s run past the 3 s cut-off |
| `quorum`: all but f, then a 4 ms grace | p50 0.302 s, p99 0.414 s (108 windows) |

The quorum answered 135 of 135 answerable modes, with 12 areas silent. So it is the product.

A quorum of all but f still waits in vain if f liars go mute while a machine is down. An area that
has cost one such wait is therefore not waited for again until it answers.

## Flat against relays

The flat leader missed both targets, by the cost of its sockets. Dedicated relays would be new
processes that must be trusted with areas' identity. But the two standbys are trusted already, idle,
and linked to every area, so they became the relays. One run each, of 12 or 13 answered windows:

| Areas | `--solver flat`, p50 / worst | With relays |
|---|---|---|
| 400 | 0.214 / 0.243 s | 0.188 / 0.214 s |
| 1,000 | 0.543 / 0.663 s | 0.458 / 0.510 s |

Across sites the detour would cost a round trip to save a few milliseconds, so a standby relays only
if TCP's least round trip to it is under 2 ms. The price is that a stalled standby holds up a third
of a round, until the leader sends those targets itself 0.1 s later.

## What did not help, or was not taken

- **`SCHED_BATCH` for areas, and health checks moved off the window's close.** The p50 was 0.231 s
  after them and 0.224 to 0.237 s before, with the estimator changing in between: no gain shown.
- **At most 4 rounds instead of 8.** The answered share stayed at 92.6%, and the tail would have
  shortened. But weak informed poisoners named in one window fell from 77% to 64%.
  [Later rounds are now worked out](foreseen-rounds.md) by the leader, which keeps both.
- **Fitting before the last frames come.** The last 0.2 s of a ringdown tell almost nothing, so this
  would take 0.2 s off the figure. The operator's news would be no fresher, so it was not built.

## A wrong measurement

With the leader's machine frozen for 2 s, the worst delay at 1,000 areas read 3.1 and 3.3 s, though
each slow window had been decided within 1.1 s. The benchmark's clients were each tied to one gateway,
and one gateway was on the frozen machine. They now subscribe to both, as `watch` does. A client of
one gateway does wait for that gateway.

## Four tunings that lost

`bench delay --timeline` gave these medians, in ms from the window's end, on 32 quiet vCPUs:

| Areas | All but f openings | Last opening | Round 1 opens | Each later round | Append | First to last client |
|---|---|---|---|---|---|---|
| 400 | 112 | 124 | 156 | 15 | 8 | 16 |
| 1,000 | 301 | 317 | 383 | 37 | 7 | 20 |

Each of four ideas had evidence for it, and all were built (commit d5c48a1):

- **An early first round.** It began once all but f had opened, and was done again if the last
  ballots changed the plan.
- **Writes shared among three threads.** A write that wakes an idle vCPU takes 25 to 60 µs. With bare
  sockets, a round of 333 fell from 10.6 to 6.6 ms.
- **50 ms time slices for areas**, so that fits run to completion. The median opening came 30 ms sooner.
- **Niceness -15** for coordinators, gateways and sensors.

Separate runs could not rank them: the host's load moved the p50 at 1,000 areas by 0.2 s. So one run
switched each on or off at random, window by window, and a regression gave its effect on the delay:

| Areas | Windows | With none | Early round | Threads | Slices | Niceness | Standard error |
|---|---|---|---|---|---|---|---|
| 400 | 68 | 196 ms | -5 | +3 | -3 | -4 | 3 |
| 1,000 | 64 | 446 ms | -8 | +2 | -7 | -1 | 5 |

All four were removed. Until the first round ends the cores are full, so reordering that work moves
nothing. The early round was planned again in about one window of 20, which cost 20 ms or more, so it
did nothing for the p99. And beside other busy processes, runs with long slices left areas silent.

One part stayed. The threads needed links that do their own TLS, on OpenSSL's memory buffers. Echoing
200 bytes over 400 links in one process, that takes 27 µs of CPU a message, and uvloop's TLS 65 µs.
