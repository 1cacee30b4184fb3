# ST19: a second hold undoes the first

**Found by** the model that reviewed the storage code.

**How it shows.** A second hold with the same name, over half an hour earlier, undoes the first.

**Cause.** Joining two holds moves the start back, and then cuts the end.

**Open.** No fix has been tried.

**Test.** `test_st19_*` in `tests/known/test_samples.py`, which is expected to fail.
