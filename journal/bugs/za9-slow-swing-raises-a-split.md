# ZA9: a slow and large swing between areas raises a false `split`

**Fixed.** An area's offset must now exceed the limit by what its own reported swings, and those of the main part's median area, can leave in a mean. The test is `test_za9_` in `tests/alarms/test_right_alarms.py`.

The rest of this file is from before that.

**Found by** the model that tested the answers and connectors. It is **open**, and no fix has been tried.

**How it shows.** Ten stations of one grid swung against each other by up to 150 mHz at 0.1 Hz. On 3 of 3 seeds, a "Split grid" emergency rose beside the true alarm. Release 0.7.0 does the same.
It did not rise at 80 mHz, nor with 150 mHz at 0.15 Hz. Such a swing moves an angle by 86°, so a grid would hardly hold it.

**Cause.** A tapered mean of 12 s keeps much of a swing at 0.1 Hz, and `_offsets_hz` in `estimator/certify/split.py` does not allow for an area's own swing.

**Test.** `test_za9_*` in `tests/alarms/test_right_alarms.py`.
