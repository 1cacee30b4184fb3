# IN37: stations with letters were still dropped beside `PMU F`

**Found by** the second tester of the input fixes, a model.

**How it showed.** With F in an island, `PMU A` to `PMU E` were left out, and the emergency for the split grid was lost. The fix for IN2 caused it.

**Cause.** `PMU F` reads as the frequency of a station `PMU`, so the others were judged as that station's quantities.

**Fix.** If one sibling ends in a number or in a letter that is no quantity's symbol, and is a plausible frequency, the endings name stations. All such siblings near the nominal frequency are then kept, whatever their level.

**Test.** `test_in37_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** If every sibling ends in P, Q, S, U, V or I, those that do not follow F are still left out with a warning, since such a table may well be one station's.
