# IN65: the power of a feeder named F1 became a frequency

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** `F1 MW` at 58.5 MW became a seventh station, and raised a "Split grid" emergency.

**Cause.** The fix for IN11 let a leading word for frequency beat the rest of a name, and `F` before a digit counted as such a word.

**Fix.** Only `frq`, `freq` and `frequency` count, with a separator after them, and only if the column's station has no frequency of its own.

**Test.** `test_in65_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** `F_Richmond_VA` is now judged as a bare place name, so it must have the level of the other frequencies.
