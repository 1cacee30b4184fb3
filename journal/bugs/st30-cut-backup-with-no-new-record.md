# ST30: a backup that was cut short passed for whole if the ledger had not grown

**Found by** an earlier tester, a model, as a lead. The model that fixed it reproduced it in a test.

**How it showed.** The lead was a backup that is cut short again and again. `restore` did report that, unless no record had been added since the last whole run, because it told the runs apart by the last record.

**Fix.** Each run marks the checklist as unfinished before it replaces the records.

**Test.** The last in `tests/cluster/test_backup_faults.py`.

**Cost.** One more synced write for each run.
