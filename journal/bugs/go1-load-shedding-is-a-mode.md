# GO1: load shedding is certified as a mode

**Fixed** in the cases that showed it. An area gives no vote to a pole that only follows [a bend of the common frequency](../common-trend.md), and the error model has seen such bends.
Figures after load shedding are still the least sure: see CO14.

**How it showed.** Twelve areas certified 0.24 Hz at 3.5%, although the only mode was at 0.7 Hz.

**Test.** `test_go1_*` in `tests/estimator/area/test_trend.py`.
