# AD33: an audit proves nothing about some records

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A record that says 12% for a true 4% gets an inconclusive audit if its areas ran another release's estimator. `audit --window` does not look at ambient records at all.

**Cause.** A release has only its own estimator, so any difference is put down to the other one.

**Fix.** Each release may be 1 point and 0.02 Hz out, and liars may add as much again. A mode that is further than those three from one that the recomputation certifies no longer has that excuse, and `audit` says that the record does not match its samples. The allowance is reasoned, and not measured.

**Still open.** A smaller difference needs the other release's estimator, as the manual says. Ambient records are not recomputed. Areas store no marks for them, so it is not known which pieces of its own and its partner's trace an area had. `analyze` on 20 minutes of replayed files gives an ambient estimate to compare by eye.

**Test.** The last in `tests/archive/test_audit.py`. `test_ad33_*` in `tests/known/test_admitted_storage.py` shows what is open.

**Cost.** None.
