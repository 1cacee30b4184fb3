# Honest intervals, and which withheld modes are listed

It narrows ES7, LT8, ES3 and PC13. The figures are from [the tuning set](withholding-rules.md#the-rig), unless they say otherwise. [The manual](../docs/accuracy.md) has those from new seeds.

## The interval

The 95% intervals held the truth 99 times in 100. In 95 readings of 100, the truth lay from 1.2 standard errors below the figure to 1.4 above it. On the outside grids it lay from 1.3 below to 2.2 above.

| Interval, in standard errors | It holds: simulator; outside grids | Wrong outside readings, of about 180 |
|---|---|---|
| 1.96 to each side, shifted up when rough | 98.7%; 98% | 4 |
| 1.6, shifted alike | 97.1%; 94% | 9 |
| **1.4 below, and from 1.4 to 2.8 above** | 97.8%; 97% | 4 |

The standard error was not scaled down. Its tails are heavy, and a reading misleads beyond three of them.

A rough mode's range is 0.6 of that interval, for 0.8. Ranges then miss the truth 2 times in 100, for 1, and 41 of 49 outside modes are found, for 36. At 0.5 no more were found, and 3 in 100 missed.

## The error

Each formula was scaled to the same mean width, since a wider error alone leaves fewer wrong readings.

| Error | Wrong readings |
|---|---|
| As in 0.6.0 | 19 |
| With the pole's movement before the check fails | 19 |
| From the rougher votes | 33 |
| Wider where votes fail their check | 15 to 17 |
| **With the votes' scatter in frequency** | 14 |

The last is nearly within chance. It also took the misses of close pairs from 37 to 26, and it needs no constant: the error takes the larger of the two scatters.

## Listing

Of 31,017 withheld peaks, 24,444 lay at a true mode. A greedy logistic fit on 14 features chose the honest witnesses, the track's least error, and the gap to a better attended peak, with powers near one. That is now the statistic.

| Rule | Listed at a true mode | At no mode |
|---|---|---|
| The error in hertz, over the root of readings and share | 13,715 | 565 |
| Those three features, at two limits | 14,778; 19,540 | 436; 1,513 |
| Boosted trees on all 14, at two limits | 15,535; 22,526 | 174; 1,776 |
| **As shipped** | 14,418 | 299 |

So no rule ends both ES7 and LT8.

**Listing and warning had been one decision.** A rough reading under 5% was left out, since listing it meant a warning, and such readings run low. That hid true modes of 4 to 5% on the outside grids.
Listing those that a disturbance rang took the windows with a groundless doubt from 6 to 14%. They are now listed with their range and no warning, which leaves it at 6%.

## What failed

- **Deleting rules that prevent nothing.** The rule for a tone's onset, and those for a tone that wanders or is dwarfed, prevented no wrong reading on about 350 further recordings (seed 800000). Without them, two tests on whole recordings failed:
  a tone's onset became a mode, and a poorly damped mode was never published. They stay. Only two constants went, a tone's bias and the noise in its phases.
- **Answering faint modes.** Without the rule "may be falling", the controls miss 59 of 466, for 106. But the stale windows after a fall rise from 174 to 274. A limit of 5 gives 74 and 230.
- **A limit of 4 points on the error** gained 7 of those answers and 1 of the core's, and 7 more wrong readings.
- **No factor for modes that few areas see** doubled the ranges that miss the truth.

## On new seeds

The same stored reports were played under the rules from before this design, and under these.

| | Answered | Misleading | Windows with a groundless doubt |
|---|---|---|---|
| 100 core grids of 400 areas, 1,300 modes | 1,182; 1,166 | 2; 1 | 5.5%; 4.3% |
| 120 grids of every family, 1,276 modes | 1,085; 1,085 | 5; 2 | 7.4%; 5.7% |

**So the design costs 1.2 points at 400 areas,** which the tuning set did not show. Undone alone, the rule for fading tones gives back 6 answers, the scatter in frequency 4, and a limit of 1.1 on roughness 2.
At 40 areas the intervals still hold the truth 99.2 times in 100, so they remain wider there than they need be. That run had a limit of 6 on listing, which is now 5.

A live cluster of 20 areas answered 58 of 58 modes, with stragglers and three failures of the leader's machine (`bench delay --areas 20 --clients 5 --duration 90 --stragglers --fail-every 30 --seed 87`).

**Small trips.** The real trip at 98 stations had lost its event, since a range that merely cannot rule out a fall did not count toward one. It counts now.
Of 30 simulated trips of 5 to 25 mHz, under 2 mHz of sensor noise, each has an event at a true mode, with a range that holds or a figure within 2 points. That is so in 0.6.0 too.

## Open ends

1. The answered share is limited by the areas' medians on `damped` grids. [Three designs](known-tones-and-modes.md) did not move it.
2. Most other misses are limit cycles whose growth came before the recording. They are called `forced`.
3. An alarm still takes about 20 s after a fall. The area's test for a fall already estimates the new damping, and a warning from that could come much sooner. It must not take a second disturbance for one.
4. `certify` has three memories of tones: tracks, marks and unread swings. Marks prevented nothing on either set, and cost 15 answers after tones that had stopped. They stay for gaps in the record, which neither set has.
5. A slow decay whose phases travel now gets its kind later, so the first right estimate is 0.3 s later on average.
6. On `damped` grids of 400 areas, 84 of 163 modes were answered, and 102 by release 0.6.0.

[The next file](large-grids.md) traces the last of these, and has what is open now.

## The figures and the listing, at release 0.7.0

A withheld candidate is listed if enough areas have read it well enough, away from better attended peaks, or if areas see it swing. Rougher ones lie at no mode too often. Any area's swing is still in the notices.

### The figures of a mode

Each is an order statistic whose rank allows for `f` liars. The ambient series has its own.

| Field | How it is made |
|---|---|
| `standard_error_pct` | The sharper votes' errors, with the votes' scatter. Load noise drives all areas alike, so neither averages out. It grows for a broad, rarely seen, early or straying mode. |
| `damping_interval_pct` | 1.4 standard errors below, and 1.4 to 2.8 above, since rough readings run low. That suffices for 95%, because the error allows for rare blends. |
| `describes_until` | The time by which 80% of the fitted energy had passed. **The figure says nothing of a later fall.** |
| `amplitude_mhz` | The upper quartile of the votes' amplitudes, once the `f` largest are dropped. |
| `shape` | Each area's own amplitude and phase. Outsized amplitudes are compressed. |
