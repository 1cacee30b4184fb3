# What a signal really measures

**The problem.** Release 0.6.0 had eight rules for frozen, filled, slow and coarse signals, each added for one bug. All ran after resampling, which blurs the steps and corners that they look for. Its last ones
made a smooth simulation silent in 28 windows of 36 (OS1), and several kinds of filling still passed (ES24, ES43).

**The design.** `pace.py` has two tests, for any quantity and rate, and they run on the source's own rows.

1. A stretch is made up if it is too straight for its signal: by how often such stretches ended just before it, or because it is a ramp that begins at a corner.
2. A source is slow if the size of its bends has a beat, and the corners differ in size. A sine puts a third of its bending into a beat, and a slow source over half.

`bench pace` counts wrong verdicts on one window of three sensors, at 10 to 60 rows a second. Each cell is for 0.6.0 and now, of 100, on seeds that were not tuned on.

| Signal | 2 decimals | 3 decimals | 4 decimals | 6 decimals |
|---|---|---|---|---|
| Live | 55, 41 | 18, 3 | 0, 0 | 0, 0 |
| Live, with pulses | 44, 21 | 20, 3 | 9, 3 | 8, 2 |
| Frozen | 42, 24 | 1, 1 | 0, 0 | 0, 0 |
| An outage on a line | 48, 41 | 10, 2 | 55, 0 | 0, 0 |
| 1 to 4 values a second, held | 55, 69 | 32, 17 | 0, 0 | 1, 0 |
| The same, on lines | 67, 75 | 95, 96 | 76, 20 | 8, 0 |
| Values 2 to 10 s apart, held | 43, 58 | 16, 16 | 3, 7 | 9, 12 |
| The same, on lines | 42, 64 | 67, 71 | 66, 14 | 1, 0 |

## What was tried

- **Claiming only the band in which a signal shows life,** with no verdict at all, would end OS1 by itself. But an outage would then be `quiet` with a narrow `watched`, which is a weaker promise and no fix. It was later [added beside the verdicts](#a-signal-vouches-only-for-what-it-shows).
- **Calling any rest of 8 s missing** would end ES43. A real grid rests within one step of two decimals for longer than that, so it would silence such files for much of the time. That price was later accepted.
- **Resampling a coarse sensor** leaves ripples between its rests, which made both versions take the rests for freezes. It is now rounded to its own step again. That alone took the wrong refusals of live sensors in three decimals from 114 to 44 of 332.
- **Taking the rounding off each bend** before the search for a beat took the missed lines in four decimals from 52 to 27 of 76. Searching before the lines are marked as missing took them from 30 to 12.
- **A gap counted as many ends of stretches,** so the calm second after one was dropped from a real capture. Only known rows count now.
- **The cost was a wrong guess.** The first version took 190 ms for 30 smooth sensors in steps of 1 mHz at 60 rows a second, where 0.6.0 took 10. Signals are now screened first.

The file is no shorter than the rules that it replaces. It has fewer ideas, but their screens take a fifth of it.

## A signal vouches only for what it shows

Those tests look for proof that rows are filled, and trust a signal without it. In coarse steps there is often no such proof, so ES43 and ES24 stayed. The burden is now the other way round.
A held value or a line never turns back between two true values, however it is rounded. Two rules follow from that.

- **`is_alive`:** an area says `quiet` only if some signal has turned or bent in its last 4 s. It replaces `has_stalled`, and also covers files with no frequency, whose lines passed before.
- **`proven_rates`:** true values are no further apart than the shortest rise or fall lasts. `watched` claims half of that rate. A station's voltage can prove it for a smooth frequency.

`bench pace --seed 20000` now counts a slow source as wrong if `watched` claims over 0.6 of its rate. Each cell is for before and after, of 100, by that count.

| Signal | 2 decimals | 3 decimals | 4 decimals | 6 decimals |
|---|---|---|---|---|
| Live, and refused | 43, 52 | 6, 5 | 0, 0 | 0, 0 |
| Frozen | 22, 0 | 0, 0 | 0, 0 | 0, 0 |
| An outage on a line | 36, 0 | 3, 0 | 0, 0 | 0, 0 |
| 1 to 4 values a second, held | 67, 0 | 17, 0 | 0, 0 | 0, 0 |
| The same, on lines | 90, 0 | 99, 0 | 13, 0 | 0, 0 |
| Values 2 to 10 s apart, held | 56, 0 | 15, 0 | 9, 0 | 14, 0 |
| The same, on lines | 75, 0 | 77, 0 | 18, 2 | 2, 2 |

Of the real recordings, ISO New England's and the utility's export keep all their reports, and a capture of 30 s keeps 4 of 5. Their median band is unchanged, but the narrowest of ISO New England's is now 1.2 Hz.

## Flicker (ES36)

A faint mode at a step of two decimals gives a square wave of 6.4 mHz, and so does any swing up to 10 mHz there. The first design counted a swing from 0.7 of a step, or from half a step if it lasted 12 s. A faint mode can last too.
Now a swing must begin with 0.7 of a step, and the area is silent while it sees a smaller one. The step must be measured before spikes are removed, which halves some moves.

| Two decimals, new seeds: before, now | Windows | With a swing | With none | Silent |
|---|---|---|---|---|
| A calm grid | 7,200 | 8, 0 | 5232, 4000 | 1960, 3200 |
| A swing of 5 mHz | 900 | 270, 0 | 624, 496 | 6, 404 |
| Of 6 mHz | 900 | 726, 279 | 174, 307 | 0, 314 |
| Of 8 mHz | 900 | 695, 672 | 204, 228 | 1, 0 |

So true swings of 5 and 6 mHz got worse. `watched` gives at least 7 mHz there, and gave over 8 in every window that missed the swing of 8. One of 12 mHz was never `quiet`.

## Rules that were tried for removal

Each was switched off by itself. None could go.

| Rule | Without it |
|---|---|
| Ramps in coarse steps; too few jumps for a beat; blurred corners; longer lags | One or two tests of filled rows fail for each. |
| Bursts; recent noise; a row apart; a neighbour's share; fine leads | One to ten tests of hidden or misread swings fail for each. |
| Holding back blends | No test of detection fails, but 300 new ringdowns had 124 swings over 0.05 Hz from any mode, for 18. |
| A sensor's leaps | No test of detection fails, and sensors that freeze do as well. One sensor in steps of 5 to 50 mHz gave 928 windows with a swing, for 723. |

## Open ends

- A coarse frequency that rests makes its area silent although its voltage or power is live. The area could say `quiet` for those alone. It also cannot show an island while it is silent.
- The proven band of a smooth rounded signal is narrower than its bends would prove.
- 30 smooth sensors in two or three decimals cost 12 ms at 30 rows a second, and 40 to 55 ms at 60. `beats` takes over half, as it runs twice and sensor by sensor. A source's rate should travel with its samples.
- The leaps could go if a coarse step had no cap of 10 mHz beside finer sensors. `frequency._lines` repeats `_starts` for angles.
- A simulation without noise can still lose a window where it drifts along a line.
