# JE8: liars can hide an alarm that rests on a damping

**Fixed.** A withheld mode whose witnesses disagree has `low_votes_pct`, which raises an unconfirmed alert. Liars can still turn a confirmed alarm of damping into that. [The decision](../one-right-alarm.md) has more. The tests are `test_je8_*` in `tests/alarms/test_right_alarms.py`.

The rest of this file is from before that.

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** With a mode that 4 of 20 areas see, the honest areas raised an alert on 2 of 19 grids. Two forgers hid it both times.

**Cause.** Liars can have the mode withheld, and a withheld mode alarms by the top of its range, which they raise.

**Fix.** It is open. Alarming on the votes of any f + 1 areas would let the liars and one honest area's noise raise a confirmed alarm. An unconfirmed one would need each area's vote in the record.

**Tried.** The top was lowered to where the own intervals of f + 1 votes end. The alert then rose despite the forgers on both of those grids, and on 11 more.
But two forgers then raised a false confirmed alert on 1 of 16 healthy grids with 4 honest witnesses, and on 1 of 16 with 12, where today's rule raises none. The true dampings were 5.3 and 5.2%. Such a range also no longer holds the honest estimate, so it was not kept. As a further field, that figure might suit an unconfirmed alarm.

**Test.** `test_je8_*` in `tests/alarms/test_right_alarms.py`.
