# OU10: a binary status word is refused

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A `STAT` of sixteen zeros had no value that meant good.

**Cause.** A number could have only 12 digits.

**Fix.** Sixteen binary digits are read as a word.

**Tests.** `test_ou10_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
