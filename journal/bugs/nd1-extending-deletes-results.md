# ND1: extending a study deletes the results of an expired recording

**Found by** a model that reviewed the code, on b56f6088.

**How it showed.** A pair's `.dat` file, or a link's target, had gone. The same command deleted that span's records, events and alarms, and exited with 0.

**Cause.** The study refused only names that were no longer listed.

**Fix.** It also refuses a file that no longer has all the times that it had, before any result is dropped.

**Test.** `test_extending_a_study_deletes_*` in `tests/study/test_same_as_one_run.py`.
