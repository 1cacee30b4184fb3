# IN8: currents and reactive power went unused

**Found by** the model that tried files as a user would make them.

**How it showed.** COMTRADE's `Ash:I1` gave no terminal, and `P (MW)` with `Q (Mvar)` gave no source.

**Cause.** Every angle was a voltage's unless its name said otherwise, and P and Q had different owners.

**Fix.** An angle that has a current's name is that current's. Names such as `I3` and `I1WPM` are currents. MW and Mvar are paired by their names without P and Q, or because a station has only one of each. A warning names whatever makes no terminal.

**Test.** `test_in8_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** None was seen.
