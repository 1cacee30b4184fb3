# NU16: a copy of a long file slows a study

**Found by** a model that studied made-up archives. With two copies of a file of ten hours, beside short files, a study took four times as long.

**Cause.** Each short file that opens makes a new `Recording`, which compares the two long files again.

**Open.** Keep what the comparison found.

**Test.** `test_nu16_*` in `tests/known/test_studies.py`. It counts the comparisons.
