# CN12: an excluded area's windows are miscounted

**Found by** the model that tried the console as an operator would.

**How it shows.** An area that was excluded in 61 windows is shown with 76.

**Cause.** `_spells_of` in `history/digest.py` counts ambient records too.

**Open.** No fix has been tried.

**Test.** `test_cn12_*` in `tests/known/test_console_screens.py`, which is expected to fail.
