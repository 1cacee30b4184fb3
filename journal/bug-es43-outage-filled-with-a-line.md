# ES43: an outage that was filled with a straight line was `quiet`

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** All samples from 35 to 99 s were replaced by a line, while a mode rang. Nearly every window said `quiet`. So did recordings with lines between values 4 to 30 s apart. Release 0.5.0 has it too.

**Cause.** The tests for a slow source need several corners in a window, and a line moves, so it did not pass for a held value.

**Fix.** `pace.filled_lines` marks as missing each sloping stretch of 3 s or more that is straight to 0.02 mHz, from row to row and over a second. On 6 fresh seeds each, the tester's recordings give no `quiet` in a swing, and those with lines of 4 s give no mode.

**Tried.** Asking that a whole run be one line missed lines that meet at a slight corner. The first rule also dropped the tails of simulated ringdowns without noise. Those straighten little by little, so `_has_faded` spares them.

**Still open.** A line that is rounded to four decimals or fewer is not found, and in steps of 1 mHz it looks like a coarse sensor on a calm grid. Smooth sensors with steps of 2 mHz that freeze were not worked on.

**Test.** `test_an_outage_that_is_filled_with_a_line_is_not_quiet` and the two after it, in `tests/estimator/test_pace.py`. `test_es43_*` in `tests/known/test_estimates.py` has the rounded line.

**Cost.** A simulation without noise that has settled for a whole window, and still drifts, can say `too_few_areas` in place of `quiet`.
