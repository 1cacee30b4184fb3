# ES24: an interpolated slow source gives a mode that does not exist

**It stays open for a file that hides its rate.** A map's `rate` now states it, and such a signal then gives no mode. The rest of this page is its history.

**Found by** the model that tested the fixes of the estimates.

**How it shows.** A recording had two values a second, with straight lines between them to fill 30 rows, as a historian can export them. A mode of 0.48 Hz and 3.7% also came out as one of 1.52 Hz and 1.2 ± 0.2%, with a `poorly_damped` notice. On 4 seeds with `analyze`, 55 of 155 published modes did not exist. With whole samples, none of 146 was wrong. With one value every 4 s, repeated, 21 windows said `quiet` during a tone of 15 mHz. Release 0.5.0 has it too.

**Cause.** `conditioning._is_stepped` finds only values that are repeated, and not straight lines, so the images of the slow rate are fitted. A stepped sensor is left out of the fit, but still counts for `quiet`.

**Fix.** `pace.slow_rates_hz` finds a slow source from its corners, whether its rows are repeated or on straight lines. Either it rests for longer than it ever turns, or its corners keep time at under 4.6 a second.
Such a sensor has no vote, does not count toward `quiet` or the ambient trace, and is counted as unwatched. It still reports a swing, without the images. The tester's recordings now give no mode and no false `quiet`.

**Tried.** Exactly straight runs alone missed every file that was rounded to 4 or 5 decimals, or resampled, hence the test of the beat. Taking the least bend for the rounding failed in single precision.
Calling every bend under 2% of the sharpest straight took coarse sensors for slow ones just after a fault, and noisy ones that have pulses. Dropping every swing above half of the rate would have hidden a square wave.

**Fix for other rates.** At 3 or 4 values a second, resampling runs the corners together, and the test of the beat took them for one turn. It now parts them after 3 rows, and asks for a rougher beat above 2.5 values a second.
In a file of up to 15 rows a second, the filter rounded the corners off altogether. `frequency._keep_corners` now keeps such rows held, or straight.

Of 240 sources of 1 to 4 values a second, held or on lines, in files of 10, 25, 30, 50 and 60 rows, 235 are found, where 131 were. No source of 5 values is taken for slow. These draws were used in the work.

**Fix for streams.** The model that checked the changed tests found that `Track.samples` resampled without `_keep_corners`. With two values a second in streams of 10, 12 or 15 frames, 12 areas published three modes that do not exist, at 0.8 to 2.6%.
Streams and files now share `resampled_hz`. `test_es24_*` in `tests/signals/test_pace.py` shows it.
A tester compared both forms on sensors of 10 and 15 frames. Calm ones in steps of 1 mHz now vote in 79 of 80 windows, where 15 did, and ones of two decimals report far fewer harmonics.
Two things got worse, as in files. A nearly noiseless ramp at 10 frames has no vote in 17 of 40 windows. In two decimals, a tone of 8 mHz at 2.1 Hz is missed in 3 to 5 of 15.

**Not mended.** Lines that are rounded to four decimals are mostly missed if the file's rate is not 30, as the rounding is then no longer known. Resampling them along straight lines at every rate was tried, and found no more.
Lines between 4 values a second in 10 rows are found in 2 draws of 6. Lines that are rounded to 1 mHz show only during a swing.

**Test.** `tests/signals/test_pace.py`. `test_es24_*` in `tests/known/test_estimates.py` has the case that remains.

**Cost.** A calm recording of under five values a second now says `too_few_areas`, and not `quiet`. Of 3,000 made-up sensors, many without noise, 176 are taken for slow, where 150 were. All but 7 of them hold pulses, square waves or triangles.
None was a calm grid or a ringdown. Such a sensor loses its vote, and still reports its swings.

## In 0.7.0

**Narrowed.** Lines in steps of 1 mHz can give the very rows of a smooth live sensor, so `watched` now claims [only the band that a signal proves](../pace.md#a-signal-vouches-only-for-what-it-shows).
Of 800 sources of 1 to 4 values a second, none claims too wide a band, where 286 did. `test_es24_*` in `tests/signals/test_pace.py` shows it.

**That did not end the false modes.** A model that checked the new test read the records too. Where rounding hid the beat, areas claimed a band of 0.5 Hz and still voted for an image at 1.5 Hz.
An image fades as fast as its mode, and is smaller by the square of their frequencies' ratio. `monitor._without_image_votes` drops such a vote where under 4.6 values a second are proven.

The table counts published modes on eight grids. Each was read in six forms: lines between 1, 2 and 2.5 values a second in three decimals, between 2 in two decimals, and two coarse live ones. The rules' limits were set before the run, but the rule was chosen by it.

| Rule | Modes that do not exist | True ones |
|---|---|---|
| Release 0.6.0 | 105 | 564 |
| The narrow band alone | 34 | 622 |
| No vote above half of the proven rate | 0 | 555 |
| No vote that is small enough to be an image | 1 | 566 |
| **No such vote that also fades like its mode** | 1 | 616 |

The quick accuracy suite gives the same report with the rule as without it.

**Open.** With one value a second, a mode near 0.5 Hz and its image cannot be told apart, and one reading was 0.48 Hz where the grid has none. `test_es24_*` in `tests/known/test_estimates.py` shows it.

## After release 0.7.0

That reading is now withheld, by [rules that were not made for it](../shared-errors.md#a-doubt-that-was-forgotten). On 30 such sources, none of 25 readings lay where there is no mode, but one gave 6.0 ± 0.5% for 4% at 0.51 Hz. The open test now has that case.

**Tried.** Dropping votes within 0.05 Hz of half the proven rate removes it. But a smooth live sensor in steps of 1 mHz proves no higher a rate, and four such grids lost 32 of their 54 right readings.

## A mode over half of the rate

That case then passed, and so did 193 other seeds of it. But their modes lie under 0.52 Hz. With a mode of 0.44 to 0.56 Hz on 40 grids, 9 of 43 figures were wrong. In all nine the mode lay over 0.5 Hz, and in eight the figure was at its image, such as 0.444 Hz for 0.557.
One value a second gives both the same samples, so only the map's `rate` can tell. The open test now has that case.
