# ST25: `restore` leaves out unexpired samples from before a long stop, and says nothing

**Found by** the second tester of the time and store fixes, a model.

**Promise.** `restore` leaves out only the samples that had expired by the last `backup`, and says what is lacking ([deployment](../../docs/deployment.md)).

**Steps.** Run `up`, stop it for 60 h, start it and run `backup`. The samples from before the stop still replay. Restore the backup into an empty folder: `restore` exits with 0, and those samples and their ranges are gone. The hours were skipped by shifting only its own processes' clocks.

**Cause.** The stores leave a stop uncounted ([ST21](st21-nightly-stops-keep-samples.md)), but `_Filling` in `archive/restore.py` counts the retention by the calendar, from the backup's newest slot.
By the code, that also drops samples that were spooled before the stop and acknowledged only after it, which P5 covers. That was not run.

**Repeats.** Two runs of two. After a stop of 6 h, they were restored. In release 0.5.0 they had expired before the backup.

**Fix.** The stores tell `backup` of their stops, and it keeps them as they do, before it copies any samples. `restore` leaves them uncounted by the stores' own rule, and gives them to the stores that it fills, which would otherwise have deleted those samples at their first start.

**Test.** The last in `tests/archive/test_stops.py`, with backups 0, 22 and 26 h after the stop.

**Cost.** `Described` has a new last field, and a backup has an empty file for each recent stop. Release 0.5.0 ignores both.
