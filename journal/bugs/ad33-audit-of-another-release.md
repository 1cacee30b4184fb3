# AD33: an audit proves nothing about some records

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A record that says 12% for a true 4% gets an inconclusive audit if its areas ran another release's estimator. `audit --window` does not look at ambient records at all.

**Cause.** A release has only its own estimator, so any difference is put down to the other one.

**Fix.** Each release may be 1 point and 0.02 Hz out, and liars may add as much again. A mode that is further than those three from one that the recomputation certifies no longer has that excuse, and `audit` says that the record does not match its samples. The allowance is reasoned, and not measured.

`audit --window END --series ambient` makes each area's trace again from the stores, and fits the pairs (`offline/audit_traces.py`). For each ambient vote, an area stores a mark: which pieces its fit and its baseline used, and sums over its own trace and its partner's. If the audit's traces have the same sums, it repeats that very fit, and any difference of over 1 point counts. The allowance applies only if more than f areas had other traces, as after restarts or with late frames, or stored no mark. In a live run of 12 areas, all 12 had the same traces in each of 8 audits, and the 24 modes were repeated to 0.001 points.

**Still open, and no fix is possible in this release's audit.** In a record of another release, a difference of 1 to 3 points is reported, but proves nothing. Each of two honest estimators may be 1 point from the truth, on opposite sides, so a true record and a false one can have the same samples and figures. Only the estimator that made the record can tell them apart, and `audit` says so for every such record, whether or not a mode differs. Carrying every earlier estimator would do that too, but no code is kept for old releases. Release 0.5.0 stored no marks of ambient votes, and they cannot be made afterwards.

**Test.** The last two in `tests/archive/test_audit.py`. One in `tests/upgrade/test_old_folders.py` audits a record that 0.8.0 made, and checks the command's words. `test_ad33_*` in `tests/known/test_admitted_storage.py` shows what is open. An earlier version of it only looked at `--help`.

**Cost.** One option. An ambient audit reads the whole span of every area, and up to 3 minutes before it. `Mark` has a new field, and an area stores one more mark for each ambient record. Those have version 0, so release 0.5.0 passes them over.
