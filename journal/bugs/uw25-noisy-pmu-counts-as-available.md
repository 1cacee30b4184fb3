# UW25: a PMU that is too noisy to use is 100% available

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** A PMU with 50 mHz of noise was unusable in `status`, and had 100.0% in the daily report.

**Cause.** `_look` in `gateway/history/looks.py` counts finite samples, and applies none of the area's tests of its sensors.

**Fix.** If one PMU is four times as rough as its area's median in a look, the 20 s up to there are read, and the area's own test is applied. A PMU that it calls noisy counts with 0 in that look. The look's 2 s alone are too few for that test.

**Test.** `test_uw25_*` in `tests/gateway/report/test_reports_of_the_past.py`.
