# NW1: an alarm's card says *Live* after its samples have stopped

**Found by** a model that used the console as an operator would. With the sensors paused, the card said so for 15 s, and its age then started 14 s short.

**Cause.** A window of 20 s still shows the swing while part of it has samples, and the figures are dated by its end.

**Open.** Date a notice by its last sample, which the reports do not yet carry.

**Test.** `test_nw1_*` in `tests/known/test_alarms_and_calls.py`. It shows the dates in the records, and not the card.
