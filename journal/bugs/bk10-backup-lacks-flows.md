# BK10: a backup lacks the newest flows

**Found by** the model that tested backup and restore.

**How it showed.** `backup` lacked up to seven hours of the newest flows. They were lost after `--held-only`, or if the restore came a day later.

**Cause.** Flows were sealed six hours at a time, and a restored gateway looks back by the calendar.

**Fix.** Gateways seal the growing span too, once an hour. That left 72 minutes, which `backup` now works out itself from the ledger and the stores, with the gateways' own functions (`gateway/history/last_flows.py`). So it needs no gateway to run.
It puts them among the backup's sealed files. A restored gateway takes the newest such file, and a later look at those periods drops no path for lack of samples. If the flows cannot be worked out, `backup` says so and exits with 1.

**Not built.** Sealing every period would add 52,000 files a year, and would still miss the drafts. Asking a gateway needs a way to reach it that the operator's key does not give.

**Test.** `test_bk10_*` in `tests/cluster/test_backup_of_flows.py` restores a backup that was made with `--held-only`. It replaces a test that expected the drafts in the stores. The first case, which restores 23 hours later, passes.

**Cost.** 24 files of flows a day in place of 4, with about 3.5 times the bytes. With paths, each backup adds one small file, and reads the records of the unsealed periods once more.
