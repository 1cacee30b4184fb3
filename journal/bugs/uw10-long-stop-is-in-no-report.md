# UW10, BK8: a long stop or a lost span was in no report

**Found by** the model that made a reliability engineer's trials. The model that tested restores found BK8.

**How it showed.** After a stop of three hours, the daily report showed 11 minutes of blindness, and gave the PMUs 0%. After a restore, `/v1/events` had an empty `lacking` for the lost span.

**Cause.** Nothing in a gateway read `missed_from` or `gap_after`.

**Fix.** The tracker keeps those spans, so checkpoints carry them too. They are in the events' `lacking` and the report's notes, and the `blind` alarm says since when the grid was not watched. The survey of PMUs leaves out the times whose windows were missed.

**Test.** `test_uw10_…` in `tests/gateway/history/test_survey.py`, and `test_bk8_…` in `tests/events/test_tracker.py`.

**Cost.** The survey reads each period's records once more. It also leaves out an outage of the ledger, in which samples were stored.
