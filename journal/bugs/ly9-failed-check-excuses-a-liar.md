# LY9: liars who plead a failed check are never excluded

**Fixed.** A failed check excuses a vote only where more than f areas fail it.

**Found by** the model that tested lying areas.

**How it showed.** Two liars added 8 points to every vote, and said that their model had failed its check. None of 20 estimates excluded them.

**Cause.** `_deviations_above` forgave such a vote, although the poll counted it. The witness rule still bounds the figure.

**Test.** `test_ly9_liars_who_plead_a_failed_check_are_excluded_all_the_same` in `tests/estimator/test_exclusions.py`.
