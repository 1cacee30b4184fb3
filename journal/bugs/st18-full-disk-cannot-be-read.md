# ST18: a store on a full disk cannot read

**Found by** the model that reviewed the storage code.

**How it shows.** A store whose disk is quite full cannot give its samples.

**Cause.** Opening an idle index in WAL mode must create its `-shm` file.

**Fix.** If that fails, the file is opened with an exclusive lock, for which SQLite needs no such file.

**Test.** The last in `tests/archive/store/test_room.py`.

**Cost.** The scrubber cannot check that index's structure until it has been closed and opened in the usual way.
