# CN12: an excluded area's windows are miscounted

**Found by** the model that tried the console as an operator would.

**How it shows.** An area that was excluded in 61 windows is shown with 76.

**Cause.** `_spells_of` in `history/digest.py` counts ambient records too.

**Fix.** Only records of the 20 s series are counted. An ambient record still starts or extends a spell.

**Test.** `test_cn12_*` in `tests/gateway/console/test_screens.py`.

**Cost.** Spells that 0.5.0 stored keep their old counts until they expire, within 30 days.
