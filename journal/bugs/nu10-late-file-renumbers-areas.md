# NU10: one late file renumbers a study's areas

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** The same `--without 1` left out another PMU, and every hour was done again.

**Cause.** Each run numbered the areas by their first appearance.

**Fix.** Areas keep the ids that the study has stored, and new ones follow.

**Test.** `test_a_late_file_changes_no_*` in `tests/study/test_same_as_one_run.py`.
