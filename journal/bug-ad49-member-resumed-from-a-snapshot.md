# AD49: a member that is resumed from a snapshot votes with an old log

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** One member lags, the leader's machine fails, and the third goes back to an earlier state. The ledger then answers with 50 records, although it had confirmed 150.

**Cause.** The start gate is what notices an old disk, and a keeper that is resumed from a snapshot of its memory is already past it.

**Open.** No fix has been tried. The whole process goes back in time, so none may be possible. The test takes no real snapshot: it starts the keeper past its gate on the old disk.

**Test.** `test_ad49_*` in `tests/known/test_admitted_storage.py`, which is expected to fail.
