# UW11: an acknowledged local swing grew sixfold, and nothing sounded

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** One plant's swing stepped from 60 to 360 MW. Its unconfirmed alert was only `updated`, and stayed acknowledged.

**Cause.** Only confirmed alarms kept the size that was acknowledged, and were compared with it.

**Fix.** Both sorts use `has_outgrown` in `alarms/urgency.py`. An unconfirmed alarm asks it of each area's own claims, so a step is heard beside a louder liar too. When an area leaves the alarm, the acknowledged size falls to that of the rest.

**What remains.** While a liar stays in the same alarm with a larger size, an honest area's slow growth calls again only if that area reports it as `growing`. The operator has then acknowledged a larger swing at that frequency, with both areas named.

**Tests.** `test_uw11_*` in `tests/alarms/test_evidence.py`.

**Cost.** Each claim of an acknowledged alarm is compared with its area's last minute. Liars get one more call for each acknowledgement at most.
