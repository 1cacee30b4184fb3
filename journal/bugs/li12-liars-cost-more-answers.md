# LI12: liars cost more answers than the method says

**Found by** the model that tested lying areas.

**How it showed.** Eleven honest witnesses were too few where nine should do. Liars who claimed a disturbance raised every standard error, from 0.48 to 0.59 points.

**Cause.** A report that said `overloaded` counted as a missing vote although its votes were polled. The share of disturbed areas did not allow for f.

**Fix.** Such a report is missing only if it has no votes. Up to f claims of a disturbance widen nothing, and more widen as before. Taking f off every count was tried, and narrowed the intervals at the start of a real disturbance.

**Test.** `test_li12_*` in `tests/estimator/test_under_attack.py`, and one in `tests/estimator/certify/test_findings.py`.

**Cost.** A disturbance that no more than f areas have seen yet widens no interval.
