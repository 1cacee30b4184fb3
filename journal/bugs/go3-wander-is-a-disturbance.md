# GO3: ordinary wander is called a disturbance

**Fixed.** [Wander of under 45 mHz and 0.04 Hz](../common-trend.md#wander) no longer stirs an area, and a stir with no onset is no longer called a disturbance. In an area's first minutes, wander can still give `too_uncertain`, or a notice of a slow swing, in place of `quiet`.

**How it showed.** In two calm minutes of a real grid, most windows said that a disturbance began too recently to fit.

**Test.** `test_go3_*` in `tests/estimator/area/test_trend.py`.
