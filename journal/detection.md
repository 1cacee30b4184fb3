# Detection that needs no model

*[every-sensor.md](every-sensor.md) has since changed which signals are watched, and when a calm area fits.*

## The problem

In 0.2.0 a swing existed only if a ringdown between 0.1 and 1.1 Hz fitted it. The ISO New England event
of 2017-07-20 grows to 62 MW at 1.13 Hz, and every record of its growth said `quiet`. On the 23 outside
cases, 146 windows said `quiet` during an event. On the traps, 976 of 4,119 dangerous windows were silent.

## The design

A cheap bank of filters with a learnt level says where to look. Only then do spectra place the swing,
and an envelope give its trend. [The manual](../docs/results.md#swings-and-notices) has the steps.

**One level for each frequency, three cycles wide.** We considered a level for each span and
frequency, which is the most sensitive. But a 20 s filter at 2 Hz would then report every 0.3 mHz hum,
and real PMUs have them: the utility's export has lines near 4.7 Hz. Plotting four real and simulated
ambients showed about the same amplitude in each octave below 0.8 Hz (near 1 mHz), and a fall to 0.15 mHz
above. That is the shape of the default, and why the floor is taken from power by octave.

**The loudest sensor, not the median.** A plant's swing may show at one sensor. Sensors lose their
identity in conditioning, so the level is learnt on the maximum itself, whose tail is thinner than any
one sensor's. Terminals differ tenfold in size, so each has its own.

**The fit is not gated by detection.** That would save a quiet area its fit, but the ambient level is
state. `audit` and P4's honest-only run would then depend on when they were started. The fit has its
own stateless exit.

## Trials

These count notices alone, on one seed of the traps: 2,096 dangerous windows, and 1,407 healthy ones
in which a notice can be a nuisance.

| Step | Silent | Masked | Nuisances |
|---|---|---|---|
| Default level of 3 times the first window's floor | 181 | 112 | 190 |
| Default of at most 1.1 mHz | 9 | 112 | 210 |
| Trend from frames of 1, 2 or 4 cycles, at least two frames long | 9 | 47 | 119 |
| At least 4 cycles of trend; young peaks must be alone | 10 | 56 | 98 |
| No trend across a jump of the phasor | 10 | 57 | 54 |
| Young peaks tested only during a disturbance | 10 | 57 | 42 |

- **The first window's floor was a bad default.** Most traps strike at 12 s, so the floor was the
  ringdown's own, and the level started several times too high. The fault's spike did the same to the noise
  estimate, which now comes from the calmer stretches of a short filter.
- **Repeated ringdowns looked like growth.** A 0.21 Hz mode at 3.2%, struck every 36 s and seen through
  three-cycle frames, was `growing` in up to 47 areas. A stretch must be two of its frames long for a
  jump to show in full. Coarse frames still hid it, until the finest frames' jumps cut the stretch.
- **Repeated dips looked like a slow sustained swing** at 0.06 Hz, on every grid of the default scenario.
  A slow trend now starts after the last disturbance.
- **Young peaks are blends.** Two cycles of three modes have about six degrees of freedom, as has one
  damped sinusoid on a line, so no test can be clean. Comparing the peak of the signal with that of its
  changes left 119 nuisances. A test of the residual on every young peak named real swings at 1.1 and
  2.3 Hz up to 15 cycles late, because slower ambient swings were its residual. Holding every young peak
  for 7 s would remove most nuisances and break the promise of two cycles. We kept the promise: the
  test runs only during a disturbance, and only until that deadline. What remains is `oscillating`
  notices up to 0.15 Hz off, for one or two windows, which raise no alarm.
- **A cap from the floor alone was wrong on real data.** Played live, the first window of the ISO New
  England event has 10 s of samples. Its floor, taken over 0.8 Hz, was far below the real 1 mHz at
  0.25 Hz, so ambient was `sustained` and confirmed. The floor could then never rise, as no window was
  calm. Offline this did not show, because `analyze` starts with 20 s.
- **Rectangular frames let in a 10 Hz hum** at 0.3 of its size, since the signal is differenced.
- **Slow wander was named** at 0.02 Hz (2.4 mHz, 1 MW) for half of the real recording, until the least
  level rose with the period.

Not built: a Rice estimate of the level, from the variance of the power, which would leave out a steady
tone exactly. It is biased low on pure noise, and the cap by the floor covers wandering tones too.

## Notices

Four slots in the record, best attended first, let ten forgers fill them with decoys, and a median
amplitude let them drown a real swing with a faint copy. The slots are now the area's, and the record
takes the largest amplitude. That one can be inflated, so confirmed notices also carry the size that
f + 1 areas reach. Giving only that size would have needed a second notice for the loudest areas in
every window.

Islands are told by distance from the median frequency. Cutting at gaps alone would let liars build a
bridge of areas 5 mHz apart.

## Faint steady tones

One of 59 held-out forced cases, 3.6 mHz at 0.4 Hz over an ambient of about 1.2 mHz, is mostly `quiet`.
Lowering the threshold to 2.5 for spans of over 8 cycles cost no false swing in 107,460 quiet windows, but
did not name it either: the bank is seldom stirred, so no search starts. We left the one threshold.

## How far apart is an island?

The first rule was 10 mHz over a tapered 16 s. It called 28 of 32 simulated trips splits, at up to
140 mHz: a trip shifts the regions' angles for good, and a mean of frequency is a shift of angle. A flat
mean over the window with a limit of 150 degrees still failed 16, as the linear simulator's angles move
further than a real grid's could. What an island does and a trip does not is to go on slipping, so an
area must now be off in two stretches running. That costs about 12 s.

## Each part taken out in turn

We took out 36 constants and special cases, one at a time. Each variant ran the unit tests, 96 starts of a swing, 90 quiet minutes, poor streams, and about 130 areas' ringdowns.

| Taken out | Result |
|---|---|
| A sensor's allowance of twice the usual noise | No worse, so it went. Any noise beyond the median sensor's now counts. |
| The floor of the noisiest sensor; the floor's slow rise in a disturbance; the least memory of a slow filter; dropping a new peak that has ended | No change worth keeping, so they went. |
| The count of half cycles; holding back blends; their test of one swing; a peak's valleys | 406, 86, 56 and 43 swings off any mode, from 15 |
| The share of a neighbour's leakage | No change, until we tried a tone of 300 mHz: 42 side lobes were named. It stays, and has a test now. |
| Leads from the last window; not learning within an octave of a swing | A sixth and an eighth of the ringdowns' swings lost |
| Measuring a young swing over its own life | 76 of 96 named in time, from 83 |
| A spectrum of 1,024 points, for 2,048 | Twice the error in frequency, and no measurable saving |
| The views' overlap, the floor's bins, a young peak's decay, the strays across gaps, bridging a single sample, half the sensors for a slow stir | Little or no change here. Each guards a case that these runs hardly reach, so they stay. |

**`quiet` at a start.** A swing of 5 mHz at 0.05 Hz was `quiet` for three windows, 30 s after an area started. Its filter had only half of its samples, and read half of the size.
A filter's reading is now divided by the share of samples that it has. That stirs the area, although the swing is named no sooner. In 90 quiet minutes of new areas, 22 windows were stirred in place of 5.

## The rules and the figures at release 0.7.0

### A signal vouches only for what it shows

Concentrators and historians fill gaps and slow sources with held values or lines, and rounding can hide that.

| If | Then |
|---|---|
| A stretch is too straight for its signal | It counts as missing. |
| A signal bends only to a beat of under 4.6 a second | It reports swings, but has no vote and counts as unwatched. |
| A rounded signal never turns back quickly | `watched` claims only the band that its shortest rises and falls prove. |
| No frequency was measured for 10 s of the window, or has turned or bent in its last 4 s | The area is `silent`, unless it sees a swing. |
| A new swing is under 0.7 of a coarse sensor's step | It may be mere rounding, so it is not reported, and the area is `silent`. |

A calm grid in two decimals, with no angle, is therefore `silent` for nearly half of the time. A file with no frequency is watched in the quantities that it has.

### The ambient level

Under 5 Hz, it is what each of five filters an octave usually reads over 10 minutes. It is saved in the area's `ambient.levels`, and relearnt if lost.
Nothing is learnt near a swing, and the level stays within 3 times the spectrum's floor, so a swing that lasts or creeps up is still reported. Above 5 Hz, it is the noise beside the peak.

### Measured

`./run bench detection --seed 31000` starts 100 swings of five times ambient for each quantity, both under and over 5 Hz. All are reported, and 92 or more of each 100 within two cycles and 4 s.
At most 1 has a `quiet` window, but 9 in frequency under 5 Hz. The median warning takes 11 to 17 s under 5 Hz. Above that it takes 4 s, and never comes from frequency alone.

Of its 42,336 ordinary windows, with harmonics, switching and faults, 32 have a swing and 3 a warning.

As a worst case (`--seed 21000`), load noise keeps a mode of 6% ringing at 12 mHz rms. An area then warns falsely in 10% of windows at 0.25 Hz, and under 2% from 0.5 Hz up.
`./run bench pace --seed 20000` finds a false `quiet`, or too wide a band, in 4 of 2,400 windows of filled rows.

`./run bench cost --pmus 1000 --areas 1` shows that detection takes 0.05 ms of a core for each real PMU and window, and 0.07 ms in a ringdown.
