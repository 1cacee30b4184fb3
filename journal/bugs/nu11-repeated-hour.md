# NU11: the hours at the end of summer time cannot be studied

**Found by** a model that studied made-up archives. With `--timezone`, files that lie wholly within the repeated hours are named and left out. With no zone, the two hours are laid over each other.

**Cause.** Each file's times are placed without the other files.

**Open.** Place a file by the one that it continues.

**Test.** `test_nu11_*` in `tests/known/test_studies.py`.
