# UW13: the daily report's lowest damping was a median

**Found by** the model that made a reliability engineer's trials.

**How it showed.** It gave 6.9% beside its own emergency of 2.5%.

**Cause.** It took the least of the ten-minute medians.

**Fix.** It also takes the certified figures of the day's events and alarms. Each certified ringdown is an event.

**What failed.** Storing each period's minimum was not built. It would change the stored readings, the flows and the checkpoints, and would give the noisiest window's figure.

**Test.** `test_uw13_…` in `tests/gateway/history/test_survey.py`.

**Cost.** None was measured.
