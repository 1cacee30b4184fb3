# OU15: a current's angle is read as a frequency

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A table had no frequencies, and its header gave the station in one row and `VM`, `VA`, `IM` and `IA` in the next. Each current's angle became a second sensor, so a swing of 5 mHz was reported as 94. Release 0.6.0 read the table rightly.

**Cause.** `wire_station` gave a current's angle the map's word for it, `angle`, before the sensors were chosen from the angles.

**Fix.** A current's angle stays one until the sensors are chosen. That holds too if only its partner or the map shows it to be a current's.

**Tests.** `test_ou15_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
