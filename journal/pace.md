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

- **Claiming only the band in which a signal shows life,** with no verdict at all, would end OS1 by itself. But an outage would then be `quiet` with a narrow `watched`, which is a weaker promise and no fix. It was not built.
- **Calling any rest of 8 s missing** would end ES43. A real grid rests within one step of two decimals for longer than that, so it would silence such files for much of the time. It was not built.
- **Resampling a coarse sensor** leaves ripples between its rests, which made both versions take the rests for freezes. It is now rounded to its own step again. That alone took the wrong refusals of live sensors in three decimals from 114 to 44 of 332.
- **Taking the rounding off each bend** before the search for a beat took the missed lines in four decimals from 52 to 27 of 76. Searching before the lines are marked as missing took them from 30 to 12.
- **A gap counted as many ends of stretches,** so the calm second after one was dropped from a real capture. Only known rows count now.
- **The cost was a wrong guess.** The first version took 190 ms for 30 smooth sensors in steps of 1 mHz at 60 rows a second, where 0.6.0 took 10. Signals are now screened first.

The file is no shorter than the rules that it replaces. It has fewer ideas, but their screens take a fifth of it.

## Flicker (ES36)

A faint mode at a step of two decimals gives a square wave of 6.4 mHz. Asking for 0.7 of a step ended that, but lost true swings of 8 mHz that lie across a step. A smaller one now counts if it has been half a step for 12 s.
In 20 runs of 200 s, which were used in the work, the windows with a false swing fell from 31 to 4. True swings of 5, 6 and 8 mHz are named in 278, 642 and 794 windows of 880, for 492, 647 and 724. So those of 5 mHz got worse, and `watched` gives 7 mHz.

## Open ends

- Lines on a calm grid in three decimals are not found, as their corners are smaller than the rounding. In two decimals, slow sources are missed more often than before, and live ones refused less often.
- Smooth sensors in three decimals, or any in two, cost 11 to 45 ms for 30 sensors, where they cost 7 to 10. A ringdown costs 2 to 5 ms more. Sensors with noise cost as before.
- A slow source at another rate is passed on as lines, in which `mend` must find its beat again. Its rate should travel with its samples.
- A simulation without noise can still lose a window where it drifts along a line.
