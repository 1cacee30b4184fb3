# AD33: an audit proves nothing about some records

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A record that says 12% for a true 4% gets an inconclusive audit if its areas ran another release's estimator. `audit --window` does not look at ambient records at all.

**Cause.** A release has only its own estimator, so any difference is put down to the other one.

**Fix.** Each release may be 1 point and 0.02 Hz out, and liars may add as much again. A mode that is further than those three from one that the recomputation certifies no longer has that excuse, and `audit` says that the record does not match its samples. The allowance is reasoned, and not measured.

`audit --window END --series ambient` makes each area's trace again from the stores, over the record's span, and fits the pairs (`offline/audit_traces.py`). Areas store no marks for that series, so it is not known which pieces an area had. The same allowance applies.

**Still open.** A difference of 1 to 3 points is reported, but proves nothing. That would need the other release's estimator, or marks of each ambient fit.

**Test.** The last two in `tests/archive/test_audit.py`. `test_ad33_*` in `tests/known/test_admitted_storage.py` shows what is open. An earlier version of it only looked at `--help`.

**Cost.** One option. An ambient audit reads the whole span of every area.
