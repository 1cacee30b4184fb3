# OU2: a bus's level is taken for a unit

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** `Frequency Ash 230 kV` was read as a voltage, so a ringdown of 40 mHz was `quiet`.

**Cause.** A last `kV` was always a unit, and a unit overrules a word.

**Fix.** After a number, `kV` is part of the name if the heading names another quantity. If it names none, and the values are within 1 of 50 or 60, the file is refused until `--unit hz` or a map says which.

**Tests.** `test_ou2_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** A true voltage of about 50 or 60 kV that is headed only `Bus 12 kV` needs a map.
