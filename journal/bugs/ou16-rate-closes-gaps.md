# OU16: `--rate` closes the gaps that the times show

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** With `--rate`, a first column of `Elapsed (ms)` was not used. With 8% of the rows missing, a mode of 0.60 Hz was certified at 0.64 to 0.67 Hz. Release 0.6.0 was right.

**Cause.** A heading with a unit of time counted as some measured quantity, and so as no clock. The fallback, a first column that runs on steadily, was kept only if its step matched the rate in seconds.

**Fix.** A unit of time no longer speaks against a clock. A steady first column is the clock if it is headed with such a unit, or keeps the rate in seconds, milliseconds or microseconds.

**Other options.** Taking every steady first column for the clock was not built, since a drifting angle runs on as steadily.

**Tests.** `test_ou16_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
