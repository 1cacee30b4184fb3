# CO1: late windows stop the ambient series

**Found by** the model that tested the core.

**How it shows.** If windows are recorded over 1.2 s after their end, as with late streams, the ambient series stops without a word.

**Cause.** `Background.choose` begins nothing once the newest recorded window is older than `BACKGROUND_UNTIL_S`.

**Open.** No fix has been tried.

**Test.** `test_co1_*` in `tests/known/test_coordination.py`, which is expected to fail.
