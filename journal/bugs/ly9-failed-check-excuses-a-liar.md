# LY9: liars who plead a failed check are never excluded

**Fixed.** A failed check excuses a vote only where more than f areas fail it. The test is now in `tests/estimator/test_exclusions.py`. What follows is the earlier state.

**Found by** the model that tested lying areas.

**How it showed.** Two liars added 8 points to every vote, and said that their model had failed its check. None of 20 estimates excluded them.

**Cause.** `_deviations_above` forgives such a vote, although the poll counts it. The witness rule still bounds the figure.

**Fix.** It is open. A failed check could excuse a vote only where more than f areas fail it.

**Test.** `test_ly9_*` in `tests/known/test_damping.py` is expected to fail.
