# AL63: the gap between two late reports counts as a swing

**Fixed** by [carrying late reports unchanged](../late-reports-unchanged.md). Only the windows that were reported count, as they do on time. The tests are in `tests/gateway/alarms/test_late_as_on_time.py`, and the rest of this file describes the earlier design.

**Found by** the model that wrote [the pure judge](../pure-judge.md), by reading.

**How it shows.** An area warns of a swing in two single windows, 18 s apart, and both reports are too late for their own records. They raise the alarm of an earlier swing, although on time they would raise none.
Liars can confirm it, at that area's own kind and size.

**Cause.** An entry of `earlier_swings` has only its first and last window. Both the area and the tracker join reports that are up to 20 s apart, and the judge counts every window between.

**Not tried.** An entry could carry its number of windows. A leader of 0.6.0 would drop that field from its receipt, so the area would have to match receipts without it.

**Test.** `tests/known/test_brief_earlier_swings.py`.
