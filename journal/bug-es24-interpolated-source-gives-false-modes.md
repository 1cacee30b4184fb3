# ES24: an interpolated slow source gives a mode that does not exist

**Found by** the model that tested the fixes of the estimates.

**How it shows.** A recording had two values a second, with straight lines between them to fill 30 rows, as a historian can export them. A mode of 0.48 Hz and 3.7% also came out as one of 1.52 Hz and 1.2 ± 0.2%, with a `poorly_damped` notice. On 4 seeds with `analyze`, 55 of 155 published modes did not exist. With whole samples, none of 146 was wrong. With one value every 4 s, repeated, 21 windows said `quiet` during a tone of 15 mHz. Release 0.5.0 has it too.

**Cause.** `conditioning._is_stepped` finds only values that are repeated, and not straight lines, so the images of the slow rate are fitted. A stepped sensor is left out of the fit, but still counts for `quiet`.

**Open.** No fix has been tried.

**Test.** `test_es24_*` in `tests/known/test_estimates_after_fixes.py`, which is expected to fail.
