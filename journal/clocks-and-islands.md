# Telling a wrong clock from an island

**The problem.** A clock that runs slow by 500 ppm makes its sensors read 30 mHz high. In the means of frequency alone, a clock that starts to go wrong is an island that forms. Every rule on those means that
spared such clocks also lost true islands ([AD17](bugs/ad17-small-island-notice-comes-and-goes.md), [AL30](bugs/al30-new-clock-error-is-an-island.md), [ES63](bugs/es63-changing-clock-error-splits-grid.md)).

**New evidence.** Such a clock's frames arrive 0.5 ms later, against their stamps, in every second.

- The time at which an area reads a frame is useless for that. It reads in bunches, so that time is uncertain by a frame's 33 ms, and the drift in 12 s is 6 ms. The kernel's own stamp of each packet is used
  (`SO_TIMESTAMPNS`). A live area takes one [every 2 s, or every 0.4 s if they scatter or slide](wakes.md).
- The median slope over a third of the span took a step of 20 ms in the link's delay for 2,500 ppm. Both halves must now show the slope.
- A span of 12 s alone was too slow for 3,000 ppm, whose `split` comes after 6 s. There is a span of 6 s too.
- The drift only excuses an area, and only by its own size and sign. The lack of drift proves nothing, because a concentrator can send on by a clock of its own. Nor can a liar gain by it, as it can excuse only itself.

With 0.2 ms of jitter, none of five made-up clock faults gives any notice: a start, 1,000 ppm, 3,000 ppm that is put right, an error that eases off, and two steps. Islands with the same means keep their notices, also with 20 ms of
jitter. That is one seed of each, in `tests/estimator/area/test_clocks_and_islands.py`.

**A clear island sooner.** Two stretches of 12 s were needed because the simulator's trips shift angles enough to put one stretch off by up to 140 mHz. Such a shift is over within seconds, and an island goes on. So each area also
reports its last 4 s, and one stretch is enough if both are over 80 mHz off. On p-SWAMP's simulated island from 20 to 40 s (`n44_line_trip_50hz.npz`), the first notice moved from 38 s to 28 s.

## What cannot be known

A PMU compares the wave with its own clock. So for any island there is a clock error that gives the same phasors on a whole grid. `test_where_arrivals_hide_the_drift_*` works that error out for five islands, and the frequencies agree to 1 nHz.
A recording has nothing but the phasors, and so has a stream whose concentrator sends each frame a fixed time after its stamp. Such clocks are therefore reported as an island, since a missed island is worse.

Five kinds of clock fault ran on four new seeds each, in 6 areas of 40. Each cell gives the runs of 20 with a false notice, and those with a confirmed one.

| Spans of the drift | Mean jitter of 1 ms | 2 ms | 5 ms |
|---|---|---|---|
| 6 and 12 s | 8, 0 | 18, 1 | 20, 10 |
| **And 24 s** | 1, 0 | 10, 1 | 20, 4 |

At 2 ms, the false notices fell from 224 to 18. True islands kept every notice. At 0.5 ms and under, 80 runs with the two shorter spans had no false notice.

## Open ends

- No drifting clock has been tried on a whole cluster, as the simulator sends on ticks of 33 ms, which hide the drift. A stream reader on loopback read mock clocks of 500, 0 and -1,000 ppm as 521, 0 and -1,071 at most.
- On a link with over about 1 ms of jitter, and in recordings, the three bugs remain. The least delay in each second would stand more jitter, but needs every packet's stamp.
- A notice outlasts its island by up to 10 s.

## The rule at release 0.7.0

### Islands

Areas get a `split` notice once their frequency has been over 15 mHz from the median area's for about 18 s, or over 80 mHz for about 8 s. Its frequency is that of their gravest swing, or 0.

A clock that drifts by 500 ppm also shifts the frequency by 30 mHz. Two things tell that from an island.

- **Its frames come ever later or earlier than their stamps.** An area is excused by what that drift explains. This needs a link with little jitter.
- **It still follows the grid's changes.** Up to f such areas get no notice. A notice is confirmed if over f of its areas stray from those changes (for 25 s, within 40 mHz), or if it has over 2f areas.

Without such arrivals, as in a recording, a clock whose error changes gives exactly an island's phasors. It is then reported as one, since a missed island is worse. Check the breakers.
