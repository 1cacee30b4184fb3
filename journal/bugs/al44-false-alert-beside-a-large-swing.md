# AL44: beside a large swing, one area can raise a false, unconfirmed alert

**Found by** the model that measured this release's figures.

**How it shows.** `bench alarms --areas 40 --grids 3 --minutes 4 --seed 300` gives one alert with no cause in each of the scenarios `unstable` and `forced`. Each is an unconfirmed "Growing oscillation" from one area, during a true swing.
Release 0.5.0 gives none on those grids.

**Cause, as far as it is traced.** In `forced`, area 22 names a swing at 0.22 Hz, between the grid's modes at 0.18 and 0.26 Hz, 13 s after a disturbance. Its detector calls that only `oscillating`, so the growth probably comes from its own fit.
In 0.5.0 the detector did not name it in that window, beside the forced swing of 26 mHz. The alert in `unstable` lies at twice the true swing's frequency, and was not traced.

**No fix has been tried.** It was found after the estimator's figures had been measured. To stop naming a swing beside a larger one would hide true swings again.

**Test.** `test_al44_*` in `tests/estimator/detection/test_false_warnings.py`, which is expected to fail.

## In 0.7.0

**Fixed.** The guess above was wrong: the growth came from the envelope, over 1.9 cycles that began with the disturbance. After a disturbance, growth now needs three cycles to begin a warning.

The alert at twice the frequency was a true harmonic, mostly in Mvar. A swing at two or three times a clearer one's frequency, and under half its size, is now no warning. Both cases are in `tests/estimator/detection/test_false_warnings.py`.
