# IN8: currents and reactive power go unused

**Found by** the model that tried files as a user would make them.

**How it shows.** Currents in COMTRADE's phasor schema, and columns such as `Q (Mvar)`, go unused without a word.

**Cause.** Every COMTRADE angle is taken as a voltage's unless its name says otherwise, and `P` and `Q` stay in the station's name.

**Open.** No fix has been tried.

**Test.** `test_in8_*` in `tests/known/test_recordings.py`, which is expected to fail.
