# AL4: an unseen emergency in a shelved band leaves the list

**Found by** the model that tested the fixes to the alarms.

**How it shows.** An emergency in a shelved band leaves the list when it ends, although nobody has seen it.

**Cause.** It ends as `shelved` once only the small tone is left, and the book takes every `shelved` as seen by an operator.

**Open.** No fix has been tried.

**Test.** `test_al4_*` in `tests/known/test_alarms.py`, which is expected to fail.
