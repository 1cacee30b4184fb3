# CO1: late windows stop the ambient series

**Found by** the model that tested the core.

**How it showed.** If windows are recorded over 1.2 s after their end, as with late streams, the ambient series stops without a word.

**Cause.** `Background.choose` began nothing later than 1.2 s after the newest recorded window's end, to keep the areas free for the next. Refits stopped for the same reason. From 1.9 s on, the leader had no time between windows at all.

**Fix.** One late window still begins nothing. From the second in a row, the work begins at once, unless more than f areas are short of processor time. It goes on while the leader gathers or records the next window. If it
ends then, or if the ledger is slow, its result goes into the next window's append.

**Test.** `test_the_ambient_series_goes_on_while_every_window_is_recorded_late` in `tests/protocol/test_starts_and_waits.py`, with late streams, a slow ledger and both.

**Cost.** Such an ambient record can come up to 2 s later. Overloaded areas whose windows are all late still give none, and `status` says that they are behind.
