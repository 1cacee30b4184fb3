# NC13: a shelved tone keeps its alert

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** A shelved tone of 17 MW kept its alert at a terminal with an emergency limit of 20 MW.

**Cause.** The margin by which a level is held was applied to the emergency too, which the alarm had never reached.

**Fix.** The margin applies only to the levels that the alarm has.

**Test.** `test_a_shelved_tone_just_under_*` in `tests/gateway/alarms/test_limits.py`.
