# AD33: an audit proves nothing about some records

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A record that says 12% for a true 4% gets an inconclusive audit if its areas ran another release's estimator. `audit --window` does not look at ambient records at all.

**Cause.** A release has only its own estimator, so any difference is put down to the other one.

**Open.** No fix has been tried. The test shows the record of another release.

**Test.** `test_ad33_*` in `tests/known/test_admitted_storage.py`, which is expected to fail.
