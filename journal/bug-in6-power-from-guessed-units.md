# IN6: power rests on guessed units

**Found by** the model that tried files as a user would make them.

**How it shows.** Power is wrong if a table gives small angles without a unit, or currents in kA or per unit.

**Cause.** Each column's unit is guessed alone, and the guess is used for power.

**Open.** No fix has been tried.

**Test.** `test_in6_*` in `tests/known/test_recordings.py`, which is expected to fail.
