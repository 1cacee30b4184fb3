# NU9: `--compare` hid a poorly damped mode

**Found by** a model that studied made-up archives. A study had a mode as a range of 2.1 to 4.6%. The model's 9% was called "found only in the model".

**Cause.** The comparison read only certified modes.

**Fix.** An ambient mode that was withheld for most of the span, and never certified in it, is compared by its median range.

**Test.** `test_nu9_*` in `tests/study/test_whole_answers.py`.
