# LT21: a warning of a faint mode's fall raised no alarm

**Found by** a model that read the loosened tests.

**How it showed.** An ambient mode that had been at 8% was withheld as `changing`, with a range of 1 to 9%, at a third of the loudest mode's size. No alarm rose until its damping was certified.

**Cause.** The gateway could not tell a fallen mode from a narrow peak that had newly come, so it went by size. A lower share raised 17 alarms in 22 hours of mains.

**Fix.** The areas tell the two apart, and the record says so in `fell_from_pct`, which alarms at any size. See [the tracker](../ambient-tracker.md#a-fall-or-a-peak-that-has-come).

**Test.** `test_lt21_*` in `tests/alarms/test_rules.py`.
