# JS32: an upgrade expires a backlog early

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the operator's tools.

**How it showed.** Release 0.6.0 acknowledged a backlog under a raised `backlog_s`. After an upgrade that skipped the changelog's step of raising `retention_s`, it was gone 5,523 s into a retention of 7,200 s. The harms of skipping the other steps were not tried.

**Cause.** A store of 0.6.0 kept no note of when it acknowledged a backlog, and `archive/store/expiry.py` takes samples with no note as timely.

**Fix.** It is open. On its first start on such a disk, a store could note all that it has as a backlog.

**Test.** `test_js32_*` in `tests/known/test_samples_expiry.py` is expected to fail.
