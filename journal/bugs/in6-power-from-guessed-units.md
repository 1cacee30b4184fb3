# IN6: power rested on guessed units

**Found by** the model that tried files as a user would make them.

**How it showed.** Small angles in degrees were read as radians, which added a false emergency. Currents in kA or per unit gave a swing of 0 MW.

**Cause.** Each column's unit was guessed alone, and the guess was used for power.

**Fix.** All angles without a unit share one. Their slope against the frequency shows it, or else their range or the table's other angles. Currents without a unit are amperes only if one is over 30. Otherwise, and for per-unit phasors, power is left out and a warning names the columns.

**Test.** `test_in6_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** Small radians against a reference bus need `--unit rad`, and small amperes need `(A)`. Volts without a unit cannot be told from kV, which multiplies a power by 1,000. IN71 says which are now doubted, and which are left.
