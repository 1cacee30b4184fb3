# WB7: a banner tells a past blindness as the present

**Found by** the model that tested the console in a browser.

**How it showed.** After a restart, "75% of the grid is unseen" stood above "All 12 areas report" for up to 27 s. After an outage of the ledger, "The monitor cannot see the grid" stayed for 24 s once it could.

**Cause.** An alarm of `alarms/monitor.py` rises from the records of the outage, and is then held for 30 s with its text in the present tense.

**Fix.** It is open. Word it in the past once the newest window sees the grid.

**Test.** `test_wb7_*` in `tests/known/test_outputs_screens.py`.
