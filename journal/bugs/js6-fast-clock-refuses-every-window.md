# JS6: a server that starts a little ahead refuses every window

**Fixed:** [no window is recorded before the samples have reached it](../never-past-the-samples.md). The two runs below are still alike, so in both the records now wait, and `overdue` keeps P3.

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** With a clock 8 s ahead, it kept recording `too_few_areas` for windows that had not ended, and `latest` gave those with 200. `status` named the lag.

**Cause.** `OLDEST_PROOF_S` in `protocol/clock.py` lets samples that are up to 30 s old confirm the time, since late streams look the same.

**Open: after a reboot, no fix is possible.** Take these two runs of one server.

1. It is off for 60 s. Its clock is then 8 s ahead, and the streams are prompt.
2. It is off for 68 s. Its clock is right, and the streams are now 8 s late.

Every clock reading, stamp and file is the same in both. Run 2 needs a refusal within 4 s of each window's end by that clock, with `samples_late_s`. In run 1 that window has not ended.

**Tried: only timely samples confirm a time.** In the simulated cluster, this bug's test then passed. But with a right clock and streams that were 3, 9 or 25 s late, no record came, and four cases of `tests/protocol/test_clocks.py` failed. It was not kept.

**Weighed: the kept time.** Without a reboot, `time.json` tells the runs apart, if the last run's time was right. Trusting it over the clock would make [JS7](js7-slow-time-stays.md) outlast the restart that now ends it.

**Test.** `test_a_server_that_starts_a_little_ahead_*` in `tests/protocol/test_clocks.py`.
