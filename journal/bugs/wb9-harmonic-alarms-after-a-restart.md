# WB9: a restart can raise an alert for an alarmed swing's harmonic

**Found by** the tester of the console, a model.

**How it showed.** It was seen once: an alert for 0.89 Hz, which the emergency already listed as its harmonic.

**Cause.** It was not traced. Probably the harmonic was warned of while its swing was still `oscillating`, which the test shows to be enough.

**Fix.** It is open, and none has been tried. UW20's fix would end such an alert too.

**Test.** `test_wb9_*` in `tests/known/test_alarms_rules_and_log.py`.
