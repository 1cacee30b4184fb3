# ZI5: a few absent seconds hide a swing in voltage

**It is fixed.** The straight line across each gap spread the swing over the whole spectrum, which was learnt as the ambient level. A clear tone now goes on across gaps of up to 3 s, and a voltage with three gaps in a window counts as unwatched. `tests/phasor/test_own_rates.py` shows it. The rest of this page is its history.

**Found by** the model that tested the fixes to the inputs before 0.8.0. Release 0.7.0 has it too.

**How it showed.** A table had a swing of 3% in voltage at three stations. With one second in eight absent, or with stamps rounded to seconds that hold 29 to 31 rows, 11 of 11 windows were `quiet`.
Their `least_voltage_pct` did say 8.8 or 13. With one second in 20 absent, the emergency was raised.

**It is open.** Its cause was not traced, and no fix was tried, as it was found just before the release.

**Test.** `test_zi5_*` in `tests/known/test_slow_channels.py`.
