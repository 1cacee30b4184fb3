# IN41: `--rate` was ignored if dates added up a rounded step

**Found by** the second tester of the input fixes, a model.

**How it showed.** Dates that rose by 0.03 s for 30 rows a second turned 0.400 Hz into 0.444 Hz.

**Cause.** Dated times were never compared with the rate.

**Fix.** Dates that rise by exact multiples of a step within 15% of the rate's count rows, as relative times do. Up to a quarter off, they are refused. Further off, no rounding explains them, so they are used and a warning says so. Refusing those too was not taken, because one `--rate` applies to all the files of a command.

**Test.** `test_in41_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** A dated file of 30 rows a second is now refused with `--rate 25`.
