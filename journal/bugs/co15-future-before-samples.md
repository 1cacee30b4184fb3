# CO15: machines that shared a wrong clock still recorded the future, if the samples came late

**Found by** the tester of the core, a model. It is what the first fix of [LG2](lg2-wrong-clock-records-the-future.md) left.

**How it showed.** Several machines started an hour ahead, and the sensors followed 25 s later. An hour of future windows was recorded.

**Cause.** With no samples after 10 s, coordinators on several machines took their agreement for proof. But machines often share a time source. The samples of f areas or fewer also
counted then, and those may all be liars'.

**Fix.** Both cases are gone. After a stop of over 30 s, only the samples of more than f areas confirm the time.

**Test.** `test_machines_that_are_up_before_the_concentrator_do_not_record_the_future` in `tests/protocol/test_clocks.py`.

**Cost.** If all coordinators were down for over 30 s, and at most f areas have samples, nothing is recorded until more have. Clients get `overdue` and the alarm `no_records`, and the
gap is filled afterwards. A swing that only those few areas see meanwhile raises no alarm at the time. [TM4](tm4-few-areas-after-a-restart.md) has since ended that cost wherever a monotonic clock ran through the stop.
