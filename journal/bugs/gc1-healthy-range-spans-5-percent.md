# GC1: a healthy mode's range spans 5%

**Fixed** by [the learned ambient series](../ambient-learned.md), which keeps no floor for a slide that has not shown. A mode near 6% still spans 5% for much of the time. A card now gives its figure's age and span.

**How it showed.** A steady mode of 6.5% read "2.2 to 10.0%". Cards said "may be changing" on a grid that never changed, and "now" of figures that were up to 51 s old.

**Test.** `test_gc1_*` in `tests/estimator/ambient/test_present.py`.
