# UW25: a PMU that is too noisy to use is 100% available

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** A PMU with 50 mHz of noise was unusable in `status`, and had 100.0% in the daily report.

**Cause.** `_look` in `gateway/history/looks.py` counts finite samples, and applies none of the area's tests of its sensors.

**Fix.** It is open. Apply those tests in each look.

**Test.** `test_uw25_*` in `tests/known/test_events_reports.py`.
