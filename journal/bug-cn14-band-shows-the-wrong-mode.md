# CN14: a named band shows the wrong mode's damping

**Found by** the model that tried the console as an operator would.

**How it shows.** A band that holds modes of 7.2% and 5.6% says "latest 7.2%".

**Cause.** `_history` in `history/baselines.py` takes the first reading of the newest period, which is that of the lowest frequency.

**Open.** No fix has been tried.

**Test.** `test_cn14_*` in `tests/known/test_console_screens.py`, which is expected to fail.
