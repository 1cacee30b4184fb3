# AD44: older alarms and acknowledgements are in no backup

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** After 5,000 further entries of the alarm log, an acknowledgement is in no file of a new backup. Only each gateway's own disk still has it.

**Cause.** The ledger trims the alarm log and does not seal it into the stores, as it does records.

**Open.** No fix has been tried.

**Test.** `test_ad44_*` in `tests/known/test_admitted_storage.py`, which is expected to fail.
