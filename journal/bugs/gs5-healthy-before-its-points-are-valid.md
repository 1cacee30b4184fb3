# GS5: a gateway passes `/healthz` while its EMS points are invalid

**Found by** the rig that checks the promises from outside, with its rule `ems-blank`.

**How it showed.** For some seconds after a gateway of 0.8.0 started, `/healthz` answered 200 and the points for an EMS were still invalid. A round of patches could then stop the other gateway too early.

**Cause.** This was left by [RC2](rc2-ready-before-its-points-are.md), whose fix changed only `status --wait`. `/healthz` asked only whether records came in time. The points also need the judge of the alarms to have caught up.

**Fixed.** `Gateway.is_serving` holds only once a current record has been judged.

**Test.** `test_healthz_passes_only_once_the_points_are_valid` in `tests/gateway/api/test_catching_up.py`.
