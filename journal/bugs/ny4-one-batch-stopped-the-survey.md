# NY4: one batch stopped the daily report and all flows

**Found by** a model that tested what lying areas can do, on a cluster of ten areas.

**How it showed.** The batch had an infinite time of arrival. `/v1/report` and `/v1/flows` answered 500 on both gateways, for a path that only an honest area meters.

**Cause.** `SampleBuffer` raised an error, and any one area's error ended the survey of all.

**Fix.** Such a batch counts as damaged. Each area's looks are a job of their own, with a share of the survey's time, and an error spoils only that look. Packages, `audit` and the replays of many areas report an area's error as that area's too.

**Test.** `test_ny4_*` in `tests/archive/test_costly_areas.py` and `tests/gateway/history/test_crowded_by_liars.py`.
