# NC5: the grid's state is `alert` during a terminal's emergency

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** Beside a confirmed alert of 7 mHz, the state, the headline and `watch` all said alert.

**Cause.** Each takes the most pressing alarm's level. That order put every unconfirmed alarm last, which was right until one could be an emergency.

**Fix.** Emergencies come first, the confirmed ones before the others. A terminal's emergency is also the state while the monitor is blind. The console's banner has the same order.

**Test.** `test_a_terminals_emergency_is_the_grids_state_*` in `tests/gateway/alarms/test_limits.py`.

**Cost.** A faulty area that has a terminal with an emergency limit can take the headline from a confirmed alert, though not from a confirmed emergency.
