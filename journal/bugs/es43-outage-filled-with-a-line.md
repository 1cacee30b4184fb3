# ES43: an outage that was filled with a straight line was `quiet`

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** All samples from 35 to 99 s were replaced by a line, while a mode rang. Nearly every window said `quiet`. So did recordings with lines between values 4 to 30 s apart. Release 0.5.0 has it too.

**Cause.** The tests for a slow source need several corners in a window, and a line moves, so it did not pass for a held value.

**Fix.** `pace.filled_lines` marks as missing each sloping stretch of 3 s or more that is straight to 0.02 mHz, from row to row and over a second. On 6 fresh seeds each, the tester's recordings give no `quiet` in a swing, and those with lines of 4 s give no mode.

**Tried.** Asking that a whole run be one line missed lines that meet at a slight corner. The first rule also dropped the tails of simulated ringdowns without noise. Those straighten little by little, so `_has_faded` spares them.

**Fix for rounded lines.** A rounded line is a flight of evenly spaced steps. `pace._even_stairs` marks five or more of them, over 3 s or more, as missing. A line with fewer steps never turns back, so
`has_stalled` now also measures the time since any sensor last turned. It covers steps of 2 mHz too, after 8 s.

**Measured,** on 6 seeds of one area with three sensors. The first figure of a cell is for noisy sensors, and the second for smooth ones. These seeds were not tuned on.

| Windows that could say `quiet` | Step | Before | After |
|---|---|---|---|
| An outage with a line, of 180 | 0.1 mHz | 180, 180 | 0, 0 |
| | 1 mHz | 166, 167 | 5, 13 |
| | 2 mHz | 159, 174 | 17, 27 |
| Lines between values 10 s apart, of 168 | 1 mHz | 168, 166 | 9, 6 |
| The same, 30 s apart | 1 mHz | 145, 157 | 6, 13 |
| A freeze, of 180 | 2 mHz | 5, 67 | 6, 11 |

Of 2,664 calm windows, in steps of 0.1 to 10 mHz, one more was refused than before.

**Still open.** A sensor with steps of 2 mHz or more rests for seconds on a calm grid. Until it has rested for longer than that, its samples are those of a frozen one, so no method can tell
the two apart ([ES23](es23-coarse-sensors-look-frozen.md)). The same holds for a line in such steps, and for the first seconds of a nearly level one in steps of 1 mHz. A rounded line in a file whose rate is not 30 loses its steps in resampling. Testing the file's own rows for them has not been tried.

**Test.** `test_an_outage_that_is_filled_with_a_line_is_not_quiet` and those after it, in `tests/signals/test_pace.py`. `test_es43_*` in `tests/signals/test_pace.py` has a freeze in two decimals.

**Cost.** A simulation without noise that has settled for a whole window, and still drifts, can say `too_few_areas` in place of `quiet`.
For 30 smooth sensors in steps of 1 mHz that have no angle, a window takes 1 to 2 ms more. For noisy ones it is under 0.2 ms, and for unrounded ones 0.04 ms. Passing over sensors that never climb five steps saved little.

## In 0.7.0

**Fixed.** A frozen coarse sensor and a resting one give the same samples, so [neither vouches](../pace.md#a-signal-vouches-only-for-what-it-shows) once it has not turned or bent for 4 s.
Of 200 freezes and lines in two decimals, none is `quiet`, where 58 were. `test_es43_*` in `tests/signals/test_pace.py` shows it.
