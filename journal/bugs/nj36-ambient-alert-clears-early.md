# NJ36: an ambient alert clears while its mode stays poor

**Fixed,** as far as a lead can be. **Found by** a model that read the journal.

**How it showed.** An alert cleared after 46 s, while its mode stayed at 2.5%. That run was not repeated.

**Cause.** Any reading with a figure or middle over 5.5% counted as a recovery. [NE4](ne4-undamped-slow-mode-has-no-alarm.md) showed that.

**Fix.** The whole interval or range must lie over the limit. [The decision](../ambient-recovery.md) has the cost.

**Test.** `test_ne4_nj36_*` in `tests/alarms/test_ambient_alarms.py`.
