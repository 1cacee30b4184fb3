# UW28: an emergency under a named mode's own limit got no hold

**Found by** a model that made a reliability engineer's trials.

**How it showed.** A ringdown of 6.4%, under its mode's limit of 10%, raised an emergency. Its samples expired.

**Cause.** The holds had a copy of the alarms' rule, with the general limit alone.

**Fix.** They call the alarms' own `settings_at` and `level_by_damping`.

**Test.** `test_uw28_*` in `tests/gateway/history/test_holds.py`.
