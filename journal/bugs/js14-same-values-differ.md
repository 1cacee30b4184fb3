# JS14: halves with the same values are said to differ

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** If a pair's halves get the same values with another time quality, `halves_differ` rises, and a replay fails unless it names a half.

**Cause.** `_disagree` compares whole frames.

**Fix.** It is open. It should compare the values, and a replay should then give only one of the two frames.

**Test.** `test_js14_*` in `tests/known/test_samples.py` is expected to fail.
