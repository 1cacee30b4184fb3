# OU8: `PMU D Freq (Hz)` is dropped

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A swing of 20 mHz at that PMU was `quiet`.

**Cause.** `D Freq` matched the words for a rate of change.

**Fix.** It does not if the unit is Hz.

**Tests.** `test_ou8_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
