# AD52: a restored ledger uses a window and version again

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** After `restore` or `ledger recover`, the windows that were lost are recorded again as version 1, with other content than clients were given.

**Cause.** Nothing in a record or a stream's id tells the restored ledger from the one before it.

**Open.** The loss cannot be mended. A generation number in each record would end the reuse, and has not been tried.

**Test.** `test_ad52_*` in `tests/known/test_admitted_up.py`, which is expected to fail.
