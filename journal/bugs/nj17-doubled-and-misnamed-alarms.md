# NJ17: a swing gets two alarms, or one of the wrong kind

**Found by** a model that read [the journal's measurements](../swing-odds.md). It is **open**.

**How it shows.** In 384 cases of the scorecard, 14 swings get several alarms, and 6 get the wrong kind. The goal for each is 5.

**Cause.** Many doubled alarms are a slow load's harmonics, which are sure before the swing that explains them. A slow tone can first be called "Low damping, not certified", where the fit warns before the odds do. [The wait after a disturbance](../plain-rules-for-swings.md) added two of the first, and one of the second.

**Test.** `test_nj17_` in `tests/known/test_swings_missed_or_doubled.py`.
