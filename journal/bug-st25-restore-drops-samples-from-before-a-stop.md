# ST25: `restore` leaves out unexpired samples from before a long stop, and says nothing

**Found by** the second tester of the time and store fixes, a model. It is open, with rank 3, as the samples are over 24 h old by the calendar and the backup keeps them.

**Promise.** `restore` leaves out only the samples that had expired by the last `backup`, and says what is lacking ([deployment](../docs/deployment.md)).

**Steps.** Run `up`, stop it for 60 h, start it and run `backup`. The samples from before the stop still replay. Restore the backup into an empty folder: `restore` exits with 0, and those samples and their ranges are gone. The hours were skipped by shifting only its own processes' clocks.

**Cause.** The stores leave a stop uncounted ([ST21](bug-st21-nightly-stops-keep-samples.md)), but `_Filling` in `archive/restore.py` counts the retention by the calendar, from the backup's newest slot.
By the code, that also drops samples that were spooled before the stop and acknowledged only after it, which P5 covers. That was not run.

**Repeats.** Two runs of two. After a stop of 6 h, they were restored. In release 0.5.0 they had expired before the backup.

**Test.** `test_st25_samples_that_had_not_expired_at_a_backup_are_restored` in `tests/known/test_time_and_stores_after_fixes.py`.
