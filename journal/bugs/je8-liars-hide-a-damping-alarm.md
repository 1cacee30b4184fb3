# JE8: liars can hide an alarm that rests on a damping

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** With a mode that 4 of 20 areas see, the honest areas raised an alert on 2 of 19 grids. Two forgers hid it both times.

**Cause.** Liars can have the mode withheld, and a withheld mode alarms by the top of its range, which they raise.

**Fix.** It is open, and none has been tried. Alarming on the votes of any f + 1 areas would let the liars and one honest area's noise raise a confirmed alarm. An unconfirmed one would need each area's vote in the record.

**Test.** `test_je8_*` in `tests/known/test_alarms_rules_and_log.py`.
