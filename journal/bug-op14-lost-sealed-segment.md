# OP14: one lost sealed segment breaks audits and backups for good

**Found by** the model that tested the operator's tools.

**How it shows.** If one sealed segment of old records is lost, backups, audits, events and holds fail for good. It showed after the stores were restored beside a ledger that had survived. The test tries the audit.

**Cause.** A segment that is gone for good counts as unavailable, and each of those needs every record.

**Open.** No fix has been tried.

**Test.** `test_op14_*` in `tests/known/test_ledger.py`, which is expected to fail.
