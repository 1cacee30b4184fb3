# TM2: after a slow clock was put right, a monitor with late streams stayed blind

**Found by** the tester of the time fixes, a model. The fixes of [LG2](lg2-wrong-clock-records-the-future.md) and CO10 caused it.

**How it showed.** A server started 2.6 s slow, with streams that were 1.4 s late. Once its clock was right, `latest` gave 503 for good.

**Cause.** A sample voted for the time that it was nearer to, so a late stream voted against a true step ahead. It was also too early to count as running on in the old time, so the doubt never ended.

**Fix.** A sample also backs a step ahead if it is in time by the new clock (within `sample_wait_s` and a link's delay), if it is too early for the old one, or if it has itself jumped by over half the step.

**Tests.** `test_a_slow_clock_that_is_put_right_is_followed_though_the_streams_are_late` and `test_a_short_suspend_is_followed_though_the_streams_are_late` in `tests/protocol/test_clocks.py`.

**Rejected.** Letting every sample that is ahead of the old time back the step. A server that is half a second slow ([TM5](tm5-step-blinds-a-slow-server.md)) would then follow a wrong step of up to 30 s.

**Cost.** With a long `sample_wait_s`, a wrong step ahead of about that size is followed.

**What no fix can reach.** If the streams are later than `sample_wait_s`, and a clock that started slow by about as much is put right, that looks just like prompt streams and a wrong step. The time stays
behind until the coordinators are all restarted.
