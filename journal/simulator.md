# A simulator that can be asked about any moment

## The problem

Three users pull on one simulator. `up` must start 1,000 areas within seconds and stream for hours.
A restarted sensors node must carry on with the same grid. A drill must recompute the very frames
that one area was sent, to check what the stores kept. A simulator that steps a state forward does
the first, and must replay its whole history for the other two.

## Solving the grid

With governors, a grid of N machines has 3N states. Timed on one core, `stiff` family, seed 0:

| Option | Build, 400 areas | Build, 1,000 areas | Cost |
|---|---|---|---|
| One eigendecomposition of everything | 4.3 s | 60 s | Too slow to start with. |
| Keep the 24 lowest modes only | as below | as below | An area's ambient motion falls from 5.3 to 1.5 mHz rms at 1,000 areas. |
| The 24 lowest together, the rest one by one | 0.07 s | 0.42 s | Inter-area damping differs from the full solve by under 0.0001 point. |

Truncation was the first plan. It would have flattered the estimator: most of what an area sees on a
quiet day is local modes, and they are the part of its noise that its own sensors cannot average
away. The third option keeps them for one symmetric eigendecomposition.

## Random access

Each 4 s block draws its load noise from the seed and its own number. A modal state is the sum of
what earlier blocks left behind, and blocks older than the slowest decay are dropped. So any block
costs the same: 76 ms cold at 1,000 areas, and 9 ms when the one before is known. The price is that
growth must be bounded, so a scenario with lasting negative damping is refused.

The same machinery runs a twin grid with other poles under the same inputs. The `calm` forgery is
the difference between the two, so it stays right through overlapping events and load noise.

## What was wrong at first

- **Speeds ran half a sample ahead.** Power enters as one impulse a sample. A test that integrates
  frequency into angle found a steady 28 mHz between them at a tripped machine. Subtracting half of
  the current impulse brought it to 0.2 mHz.
- **The calm forgery disagreed with its own angles** by 8 mHz after a trip, because the twin's
  static response differed from the true one. Its input is now scaled by the ratio of the poles.
- **The default scenario was too noisy.** With 60 mHz kicks on 1 mHz of ambient swing, only 37% to
  50% of windows were answerable on four of five seeds. Kicks of that size already move the struck
  machines by about 1 Hz, so the noise was lowered instead. The accuracy benchmark keeps 1 mHz.
- **The default grid raised alarms.** Drawn grids have modes near 3%, so the named scenarios now add
  stabilisers with `least_damping_pct`.

## Real grids' traits

Real ringdowns are 5 to 25 mHz on a larger fall in frequency, and their damping follows no law of
frequency, where ours rose with it and the fit's prior had learnt that. These became keys that go with
any family, not a new family: benchmarks loop over the families, and their results had to stay. Over
five scenarios and five families, 7 million samples differ from before by under 1e-15.

A limit cycle is nonlinear, and random access needs a linear grid. Three ways were considered:

| Way | Why not |
|---|---|
| A pole that depends on the amplitude | Each block would need all those before it. |
| A pole that follows a fixed course | It grows from load noise, so the final size is chance, and no machine is its source. |
| One machine injects what makes the amplitude follow Van der Pol's law | Chosen. It is the power that a feedback controller would give, so the truth can list the mode's damping, and energy flow has a source to find. |

Its flaw is that a short circuit during the cycle rings at the mode's old damping.

Only the first sensor on a line sends a current. About 9 of an area's 30 do, which keeps frames small, and
leaves some lines unmetered at one end or both, as on real grids. A test checks that an area's lines
carry its machine's inertia times its rate of change of frequency.

## Sending on time

Encoding a block for 250 areas takes several frame periods. The sensors node therefore encodes one
area at a time in what is left of each period, starting 0.6 s after a window's end, when the solve
is over. Link faults only change the tick under which a frame is filed, so a faulty stream and a
sound one share one send loop. A worker thread was not tried, since every `send` would then have to
win the interpreter lock back from it. docs/simulator.md has the measured lateness.

## The model and its stream, at release 0.7.0

### The model

Each area has one machine. They form 4 to 7 coherent regions, joined by weak, lossless ties. With angles δ, speeds ω, governor output Pm and a disturbance p:

```
  dδ/dt = ω
M dω/dt = -(L + a M) δ - D ω + Pm + p
T dPm/dt = -Pm - G ω
```

L is the network's Laplacian, M the inertias, D the damping, T the governors' time constant, G the droop and `a` the secondary control. The true modes are its eigenvalues.
Load noise is white. Each sensor sees a blend of its line's two ends. There are no voltage dynamics, and a sensor has no filter or latency.

### The stream

A `sensors` node serves up to 250 areas as IEEE C37.118.2 over TCP, on about 0.2 cores and 180 MiB (`./run bench sensors`). Area A has the IDCODE A + 1.
Each station sends a voltage phasor and a frequency, and the first on each line its current, counted away from the area. A client that stops reading is dropped.

`--play` streams a recording once, at each area's own rate, but from 30 to 240 frames a second. Names are cut to 16 bytes. An area that meters power sends only its terminals' voltages.
Frames carry power only as phasors, so a terminal in MW gets stand-ins for what it lacks, and those seconds name no source.
