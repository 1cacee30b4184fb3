# BK10: a backup lacks the newest flows

**Found by** the model that tested backup and restore.

**How it showed.** `backup` lacks up to seven hours of the newest flows. They are lost after `--held-only`, or if the restore comes a day later.

**Cause.** Flows are sealed six hours at a time, and a restored gateway looks back by the calendar.

**Fix, in part.** Gateways now seal the growing span too, once an hour. A backup so lacks 72 minutes of flows at most, by the constants.

**Still open.** Those last flows are lost after `--held-only`, or if the restore comes a day later. Sealing every period would add 52,000 files a year that stay for ever, and would still miss the drafts. The backup would have to ask a gateway.

**Test.** `test_flows_come_back_*` in `tests/gateway/test_checkpoints.py`. `test_bk10_*` in `tests/known/test_samples.py` shows what is open.

**Cost.** 24 files of flows a day in place of 4, with about 3.5 times the bytes.
