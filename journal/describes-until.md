# A figure says what time it describes

This is the honest end of [ES1](bugs/es1-old-damping-after-a-fall.md).

## The problem

A fit weighs each moment by the mode's energy. A mode of 8% at 0.5 Hz has spent 80% of it after 3.2 s, so its figure is about those seconds, while the record carried only the window's end.
When the damping fell later, the figure was stale. No test can tell a fall at once: a fall Δσ lies 2 Δσ √(∫ω² dt / q) standard errors from none, for a modal speed ω and load noise of density q, and no sensor adds to that.

## The options

| Option | Outcome |
|---|---|
| Withhold until the tail rules out a fall | It cost 42 points of the answered share, and still left stale figures. |
| A better test | [Five statistics and boosted trees](withholding-rules.md#the-doubt-of-a-fall) lay on nearly one curve. |
| A wider interval | It hides the stale figure, which is still too safe ([ES44](bugs/es44-old-damping-behind-a-wide-interval.md)). |
| **Date the figure, and keep the test** | On 240 tuning falls, 179 of 1,793 windows were stale, and 3 of those within their date. |

The date is the time by which 80% of the fitted energy had passed: start − ln(1 − 0.8 (1 − e^(−2σT))) / 2σ, for a span T. It is 4 s before the end for a steady swing.
The span is the coordinator's own count since the last disturbance. If it missed the onset, it takes the whole window, so the date errs toward earlier. Areas do not send their spans, so liars cannot move it.

## The first alarm after a fall

Both releases ran `analyze --alarms` on the same 48 recordings, which `bench falls` draws for seeds 5700000 to 5700047. None was used in tuning. Each has 12 areas, and a ringing mode that falls to between -1 and 3%.
The time runs from the fall to the end of the window that raised an alarm within 0.05 Hz of the mode. A recording ends 29 to 30 s after its fall.

| | First alert or emergency | First emergency |
|---|---|---|
| Falls with one: 0.6.0; 0.7.0 | 33; 32 | 18; 16 |
| Median time where both have one: 0.6.0; 0.7.0 | 19.3 s; 19.8 s | 19.8 s; 20.0 s |
| Sooner in 0.7.0 | 0 | 0 |
| At the same time | 23 | 11 |
| Later by 2 s; by 4 s; by 6 s | 6; 3; 0 | 2; 1; 2 |

So alarms came later, by 0.75 s on average. That was [ES91](bugs/es91-later-alarm-after-a-fall.md), which is fixed.
Both releases are slow here, and on 15 falls neither raises an alarm within the recording. Those were not traced.

## Physical falls

The simulator used to move a mode's pole, which made its angle jump. It now feeds back a power that follows the mode's speed and angle, so both stay continuous and the new pole is exact.
On the same 240 seeds, the stale windows at the three ages went from 127, 36 and 20 to 113, 37 and 24. The figures above are from before that.

## Open ends

A withheld mode's range has no date. `bench falls` counts the stale figures within and beyond their dates.

## The figures at release 0.7.0

### A fall in damping

No method can tell a fall at once, so each figure has `describes_until`. `./run bench falls --grids 160 --seed 9500000` lets a ringing mode fall from 5 to 9% to between −1 and 3%, on 12 areas.
A window is *stale* if its published damping is too high by a point and three standard errors. The *told fit* is a yardstick that knows the mode's state, both dampings, the load noise and the moment of the fall.

| Seconds after the fall | Windows | Stale | Stale, and dated after the fall | The told fit misses |
|---|---|---|---|---|
| Under 4 | 233 | 78 (100) | 0 | 45 |
| 4 to 7 | 247 | 15 (16) | 0 | 26 |
| 7 to 16 | 713 | 8 (6) | 0 | 65 |
