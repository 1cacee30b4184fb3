# VI9: a station is taken for amperes

**Found by** the model that tested the fixes to the inputs.

**How it showed.** Of the columns `Frequency (A)` to `(D)` and `MW (A)` to `(D)`, station A was left out with a warning, and its swing was `quiet`. It is another form of OU1.

**Cause.** `(A)` is read as a unit before `_read_names` sees it.

**Fix.** A letter that could be a unit is a name if the same heading of a frequency or of MW also comes with a letter that is no unit. That covers `(S)` and `(W)` beside `(N)` too.

**Test.** `test_vi9_` in `tests/phasor/readers/test_brackets.py`.

**Cost.** None was measured.
