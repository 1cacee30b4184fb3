# VI8: a slower power gains a swing

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A file had MW at 10 rows a second, beside a frequency at 30. A swing of 40 MW at 3.1 Hz came with a false `sustained` event of 7 MW at 6.89 Hz. With both at 30 a second but 16 ms apart, 40 MW at 12 Hz read as 11 MW.

**Cause.** `TimeGrid.beside` interpolates, and the search for fast swings takes those values for measured ones.

**Fix.** It is open. It came with the fix of CT12, which stays because the old bug hid a real danger: a power with times of its own was not watched.

**Test.** `test_vi8_*` in `tests/known/test_inputs_powers.py` is expected to fail.
