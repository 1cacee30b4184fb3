# WB7: a banner tells a past blindness as the present

**Found by** the model that tested the console in a browser.

**How it showed.** After a restart, "75% of the grid is unseen" stood above "All 12 areas report" for up to 27 s. After an outage of the ledger, "The monitor cannot see the grid" stayed for 24 s once it could.

**Cause.** An alarm of `alarms/monitor.py` rises from the records of the outage, and is then held for 30 s with its text in the present tense.

**Fix.** Once the newest window sees the grid without that trouble, the alarm's text is in the past tense, with the time of the last such window. These alarms now have a `seen_at`, without which a gateway listed only their logged text.

**Test.** `test_wb7_*` in `tests/gateway/console/test_screens_and_time.py`.
