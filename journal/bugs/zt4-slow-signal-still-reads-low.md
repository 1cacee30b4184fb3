# ZT4: a swing near half of a slow signal's rate can still read low

**It is fixed.** Each signal is corrected by [its own rate](../own-rates.md), and near half of that it is measured together with its image. `tests/phasor/test_own_rates.py` shows it. The rest of this page is its history.

**Found by** the model that tested the fix of JE35.

**How it shows.** A table had frequencies at 30 rows a second, and MW at 10. A swing of 60 MW at 4.5 Hz read 40.2, where 0.7.0 read 31.6. With MW in every row it read 60.0.
With every signal at 10 rows a second, 25 mHz at 4.9 Hz read 13.7, as in 0.7.0.

**Cause.** So that no size is overstated, `_before_resampling` goes by the area's fastest source, and corrects nothing within 0.2 Hz of half the rate.

**Fix.** It is open, and none has been tried. Each signal could be corrected by its own rate.

**Test.** `test_zt4_*` in `tests/known/test_slow_sources_sizes.py` shows the second form.
