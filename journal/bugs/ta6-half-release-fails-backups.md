# TA6: a released event of one half still counts as held

**Found by** the model that tested the operator's tools.

**How it showed.** Once `held_bytes` is full and a pair gives up an event that only one half had, every `backup` fails with missing samples.

**Cause.** The hold is released only for the half that is over its share, so the area keeps its range.

**Fix.** It is open. It should go for both halves, once two stores agree that the other has none of it.

**Test.** `test_ta6_*` in `tests/known/test_samples.py` is expected to fail.
