# IN28: of the stations `PMU A` to `PMU F`, only F was read

**Found by** the tester of the input fixes, a model.

**How it showed.** A swing of 18 mHz was given as 0.4 mHz, from one area in place of six.

**Cause.** `PMU F` reads as the frequency of a station `PMU`. The fix for IN2 took each other `PMU x` for another quantity of that station if it swung over twice as much, so it dropped just the stations that swung most.

**Fix.** A column at the frequency's level is dropped for its range only if it ends in a quantity's symbol, such as P, and has no sibling E or G. One that ends in a number or another letter is kept. Any other is refused until its heading has a unit. Keeping every column at that level was not taken, because a unit that is held at 50 MW would again be a station.

**Test.** `test_stations_that_swing_more_than_one_named_f_are_kept` and the tests after it in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** A file with `Ash F` and a much livelier `Ash North` needs `(Hz)` in that heading.
