# LG9: the whole gap is filled before any current record

**Found by** the model that reviewed the ledger's code.

**How it shows.** After a stop of two weeks, nothing current is recorded for many minutes.

**Cause.** `Coordinator._missed` and the ledger's chain want one record for each 2 s before any current one.

**Open.** No fix has been tried.

**Test.** `test_lg9_*` in `tests/known/test_coordination.py`, which is expected to fail.
