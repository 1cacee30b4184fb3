# VI8: a slower power gains a swing

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A file had MW at 10 rows a second, beside a frequency at 30. A swing of 40 MW at 3.1 Hz came with a false `sustained` event of 7 MW at 6.89 Hz. With both at 30 a second but 16 ms apart, 40 MW at 12 Hz read as 11 MW.

**Cause.** `TimeGrid.beside` interpolates, and the search for fast swings takes those values for measured ones.

**Fix.** A table gives each signal to that search on the even grid of its own times (`Table.at_own_rates`), as streams of several rates do. Slow swings still use the interpolated values, which are in step with the station's angle. The bug came with the fix of CT12.

**Rejected.** A better interpolation would leave a smaller image, and a claim to watch frequencies that the signal cannot hold.

**Test.** `test_vi8_` in `tests/phasor/test_round_trip.py`, for MW and voltage at five rates.

**Cost.** Each span's leading columns are read once more. A signal whose own times are uneven is still interpolated.
