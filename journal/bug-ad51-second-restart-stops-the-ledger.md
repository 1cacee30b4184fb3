# AD51: with one machine gone, a second restart stops the ledger

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Two sound members of three have no quorum after one of them restarts, until an operator runs `ledger lost`.

**Cause.** The restarted disk cannot be told from an old copy that has lost a write which only the absent member shares.

**Open.** No fix has been tried. None may be possible while the ledger must outlast an old disk.

**Test.** `test_ad51_*` in `tests/known/test_admitted_storage.py`, which is expected to fail.
