# NU12: a study does not print the warnings of its work

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** Only a later `analyze STUDY` showed them.

**Cause.** The command printed the warnings before the work began.

**Fix.** It prints the further ones afterwards.

**Test.** `test_the_warnings_that_arise_*` in `tests/study/test_same_as_one_run.py`.
