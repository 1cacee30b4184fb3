# RA1: a spool whose writes failed threw its backlog away

**Found by** the model that checked clients' requests against the promises.

**How it showed.** On a disk that was down to its reserve, it dropped 140 s of its 150 in 28 s, and saved nothing for it.

**Cause.** It made room again for all the unsaved batches at each attempt.

**Fix.** After a failed write, it drops nothing for the disk's sake until a write has succeeded.

**Test.** `test_ra1_*` in `tests/archive/store/test_room.py`.

**Cost.** On a disk that takes no write, the samples that are dropped are the oldest in memory, and not the oldest of all.
