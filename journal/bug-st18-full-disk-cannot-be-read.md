# ST18: a store on a full disk cannot read

**Found by** the model that reviewed the storage code.

**How it shows.** A store whose disk is quite full cannot give its samples.

**Cause.** Opening an idle index in WAL mode must create its `-shm` file.

**Open.** No fix has been tried.

**Test.** `test_st18_*` in `tests/known/test_samples.py`, which is expected to fail.
