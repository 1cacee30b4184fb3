# LI7: liars held a late swing back until it could raise no alarm

**Found by** the model that tested lying areas.

**How it showed.** Six areas reported a growing swing 14 s late. Decoys used up the window's first three turns, and at the fourth
no emergency rose.

**Cause.** The fourth turn is 57 s after the window, and the rules looked back 30 s.

**Fix.** That of [GW2](gw2-agreeing-hides-an-alarm.md). Liars can still delay such a swing until the fourth turn, and its
alarm says how late it is.

**Test.** `test_liars_cannot_hold_a_late_swing_back_until_it_cannot_alarm` in `tests/gateway/alarms/test_hidden.py`.

**Cost.** None.
